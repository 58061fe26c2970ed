# After crash recovery, a loaded and attached partition counted as created empty

**Found by** a model that tested the PostgreSQL connector and wrote none of it.

**How it showed.** While the origin was down, one transaction created, loaded and attached a table, and the server crashed. Those rows got 404, with no end.

**Cause.** Equal command IDs in `pg_attribute` proved that a relation was created as a partition. WAL replay sets every command ID to 0.

**Fix.** That proof counts only for a transaction that began after the origin's connection, which no recovery survives. Any other new partition is
treated as attached. The [event trigger](../postgres-event-trigger.md) has since replaced that proof and its cost.

**Tests.** `PostgresHiddenDdlIT.partitionThatWasLoadedAndAttachedBeforeACrashIsCopied`.

**Cost.** A partition that is created and written while no origin is connected causes a copy of its table, and on version 14 a reconnect.
