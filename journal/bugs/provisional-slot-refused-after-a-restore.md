# A restored shard took its own slot for another cluster's

**Found by** a model that tested the operator's tools and wrote none of them.

**How it showed.** A shard had started over 10 s before the last origin of a new cluster. After a restore it refused for good, and named another cluster.

**Cause.** Its slot was [named after the history ID](missing-origin-stops-postgres-shards.md) until the next reconnect, and a restore changes that ID.

**Fix.** Once the cluster ID is known, the origin reconnects and copies the slot to its final name.

**Test.** `PostgresStoreIT.shardIsServedBeforeEveryOriginOfANewClusterHasStarted`.

**Cost.** One reconnect. The snapshot that the replacement took is now needed only if the server has no free slot.

**Replaced.** [Explicit bootstrap](../identity.md#explicit-bootstrap) deleted the provisional slot: the ID is known from the start.
