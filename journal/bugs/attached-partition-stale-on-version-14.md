# On PostgreSQL 14, a loaded and then attached partition stayed stale

**Found by** a model that tested the PostgreSQL connector and wrote none of it.

**How it showed.** Its later updates, deletes and inserts never arrived.

**Cause.** In version 14's `pgoutput.c`, `rel_sync_cache_relation_cb` does not reset `replicate_valid`, so the table stays cached as unpublished.

**Fix.** Version 14 was dropped with the [event trigger](../postgres-event-trigger.md), and this fix with it. There, an attached partition withholds its table, the stream reopens at a later fence, and then the table is copied.

**Tests.** `PostgresTablesIT.partitionThatWasLoadedBeforeItsAttachmentIsFollowed`, which `make test` also runs on version 14. Expected to fail
there: `PostgresTablesIT.partitionThatWasEmptyAtItsAttachmentKeepsTheStreamOpen`.

**Cost.** On version 14 each ATTACH costs a reconnect and a copy, even if the partition is empty.
