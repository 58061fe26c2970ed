# A POST was forwarded although its purge could not arrive

Found by a model that tested pages and wrote none of the code.

**Symptom.** An edge that was connected only through its region's edges forwarded a POST and answered 504. All edges kept the old page.

**Cause.** The check before forwarding was the lease, which proves only the direction from the origin.

**Fix.** An unsafe request is forwarded only once the path's shard has confirmed [its intent](edge-dies-before-its-purge.md). The leader first purges a reserved tag, which also detects a shard that cannot write. Purging the path itself would let a rejected POST empty the cache.

**Test.** `PurgeClientTest.requestMayStartOnlyAfterItsShardHasConfirmedItsIntent`.

**Cost.** An unsafe request waits for one more round trip and commit.
