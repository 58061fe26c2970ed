# One missing origin of a new cluster stopped every PostgreSQL shard

**Found by** a model that tested the whole stack and wrote none of it.

**How it showed.** With five of six origins running, every read was 503, and no status named a cause.

**Cause.** The slot's name needs the cluster ID, which needs every origin.

**Fix.** After 10 s the shard's history ID names the slot. It is [renamed](provisional-slot-refused-after-a-restore.md) once the cluster ID is known.

**Tests.** `PostgresStoreIT.shardIsServedBeforeEveryOriginOfANewClusterHasStarted`.

**Cost.** That takes one reconnect.

**Replaced.** [Explicit bootstrap](../identity.md#explicit-bootstrap) deleted the provisional slot: the ID is known from the start.
