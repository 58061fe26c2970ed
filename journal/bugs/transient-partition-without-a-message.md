# A partition that came and went without event triggers tore a transaction

**Found by** a model that ran the manual's assumptions on real processes and wrote none of the code.

**How it showed.** With `event_triggers = off`, a loaded partition was attached and removed between two polls of the catalog. The transactions in between appeared without its rows. It was [the remainder](attachment-without-triggers-tore-its-transaction.md) of an earlier fix.

**Cause.** Those statements leave no row in the catalog and nothing in the stream. They only invalidate the parent's cached definition, and `CatalogWatch` cannot tell that from an autovacuum.

**Fix.** After each change that `CatalogWatch` reports, `ParentWatch` asks which partitioned parents were invalidated. Autovacuum invalidates only leaves, ANALYZE of a parent changes its row in `pg_class`, and a control statement shows an invalidation of everything.
If none of these explains it, the origin reads the stream ahead to the next fence, before it stores anything. Without a message of the triggers there or in the last 100 ms, it withholds the table and copies it.

The first version copied a table after an ANALYZE in a longer transaction, because PostgreSQL 18 invalidates the parent at once and again at the commit. A changed row now explains invalidations until that lock is released.

| Option | Why not |
| --- | --- |
| Store all transactions up to that fence in one write | The write spans instants, and a snapshot that is cut between them breaks commit order |
| Withhold the table up to the fence after every invalidation | Each autovacuum of a partition would refuse reads, and give all rows new versions |

**What cannot be told apart.** In one execution, CREATE INDEX on the parent is followed by two plain transactions. In the other, those also attach and drop a partition without triggers. The invalidation, the stream and the catalog are equal, and the first must not interrupt the table.
The same holds for a session's start, which has seen no invalidation. For lack of a cheap test, the origin also trusts DDL on other tables at that time, an open transaction of over 1 MB, and a backlog of over 4 MiB.

**Tests.** In `PostgresUnreportedChangesIT`, `loadedPartitionThatIsAttachedAndDroppedWithoutEventTriggersUnobservedWithholdsItsTable` was expected to fail. It now waits 150 ms after the DDL of its set-up, which would otherwise explain the invalidation.
`invalidationOfAPartitionedTableWithAnotherCauseCopiesNothing` covers the other side, and `loadedPartitionThatIsAttachedAndDroppedBesideOtherDdlWithholdsItsTable` is expected to fail.

On real processes with PostgreSQL 18, the reproduction showed no torn snapshot in 78 attachments of 12 ms, against 6 of 81 before. Beside writes, about 125 harmless statements of 22 kinds caused no copy, on 17.5 and on 18. They included ANALYZE, VACUUM, REINDEX, GRANT and new partitions.

**Cost.** From version 17, one prepared statement for each partitioned table, and one more round trip after each invalidation. Harmless DDL on a parent with `event_triggers = off` now causes a copy.

## Independent test

A model that wrote none of the fix ran about 35 harmless statements on a table with subpartitions, on real processes with PostgreSQL 18 and no concurrent writes. They included concurrent REINDEX, extended and restored statistics, foreign keys, REASSIGN OWNED, DDL that was rolled back or prepared, and TRUNCATE. None caused a copy or a refusal.
The test's new wait leaves out DDL in the preceding 100 ms, but the test that is expected to fail covers that, so both together are as strict as before.
