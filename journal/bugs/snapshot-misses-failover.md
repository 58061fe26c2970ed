# A snapshot never noticed a failover

**Found by** a model that tested the PostgreSQL connector and wrote none of it.

**How it showed.** The shard stayed refused while its slot waited on a lost or replaced primary.

**Cause.** Only fences checked the server, and none run during a snapshot.

**Fix.** A watchdog checks the timeline and the connection every 250 ms.

**Tests.** `PostgresFailoverIT.snapshotThatWaitsOnTheOldPrimaryFollowsAPromotion`.

**Cost.** Four checks a second during a snapshot.
