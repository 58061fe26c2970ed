# A switchover left a slot that retained WAL

**Found by** a model that tested the PostgreSQL connector and wrote none of it.

**How it showed.** The old primary, now a standby, kept the inactive slot.

**Cause.** Only the followed server was cleaned up.

**Fix.** The leader drops its inactive slot on each listed standby or earlier primary.

**Tests.** `PostgresFailoverIT.promotedAsynchronousStandbyInTheUrlIsFollowed`.

**Cost.** The leader also connects to those hosts.
