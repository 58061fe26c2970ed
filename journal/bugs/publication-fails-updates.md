# The publication makes some of the application's UPDATEs fail

**Found by** the project's documents, and a model that tested the PostgreSQL connector and wrote none of it.

**How it showed.** UPDATE failed after a primary key was dropped, in a new partition without one, and in a table that had lost the mapped name.

**Cause.** PostgreSQL rejects an UPDATE of a published relation without a replica identity.

**Fix.** Each copy unpublishes the tables that are no longer mapped.

The first two fail inside the application's transaction, before an origin can see the DDL. These were tried on version 15:

| Attempt | Result |
| --- | --- |
| A statement trigger, which the table's owner may create | The UPDATE fails before the trigger runs. |
| `publish_via_partition_root`, or `REPLICA IDENTITY FULL` on the parent | The new partition's own identity is checked, and it inherits none. |
| An event trigger that sets `REPLICA IDENTITY FULL` | Both statements succeed. It needs a superuser, and leaves the table at `FULL` after the new key. The database's owner can then no longer restore a dump without an error. |

The [event trigger](../postgres-event-trigger.md) now does that, and restores the default after the new key. A database without it still has the first case.

**Tests.** `PostgresCopyIT.tableThatLosesTheMappedNameIsUnpublished` and `PostgresCopyIT.migrationCanUpdateRowsBetweenTwoPrimaryKeys`.
