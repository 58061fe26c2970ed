# The publication makes some of the application's UPDATEs fail

**Found by** the project's documents, and a model that tested the PostgreSQL connector and wrote none of it.

**How it showed.** UPDATE failed after a primary key was dropped, in a new partition without one, and in a table that had lost the mapped name.

**Cause.** PostgreSQL rejects an UPDATE of a published relation without a replica identity.

**Fix.** Each copy unpublishes the tables that are no longer mapped.

**Open.** The first two fail inside the application's transaction, before an origin can see the DDL. Preventing that needs an event trigger, and so a
superuser, or `REPLICA IDENTITY FULL` on the user's tables.

**Tests.** `PostgresCopyIT.tableThatLosesTheMappedNameIsUnpublished`; expected to fail: `PostgresCopyIT.migrationCanUpdateRowsBetweenTwoPrimaryKeys`.
