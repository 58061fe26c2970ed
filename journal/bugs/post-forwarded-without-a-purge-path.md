# A POST was forwarded although its purge could not arrive

Found by a model that tested pages and wrote none of the code.

**Symptom.** An edge that was connected only through its region's edges forwarded a POST and answered 504. All edges kept the old page.

**Cause.** The check before forwarding was the lease, which proves only the direction from the origin.

**Fix.** An unsafe request is forwarded only if the path's shard has confirmed a purge of this edge within 1 s. Otherwise the edge first purges a reserved tag, which also detects a shard that cannot write. Purging the path itself would let a rejected POST empty the cache.

**Test.** `PurgeClientTest.keyIsPurgeableOnlyAfterItsShardHasConfirmedAProbe`.

**Cost.** The first unsafe request after an idle second waits for one more round trip and commit.
