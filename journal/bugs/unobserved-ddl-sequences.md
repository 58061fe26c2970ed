# Three sequences of DDL left wrong rows

**Found by** a model that tested the PostgreSQL connector and wrote none of it; another suspected the third.

**How it showed.** An enum label was added, used and renamed while the origin was down, or during a snapshot. A new partition got a row, and was
detached, truncated and attached again.

**Cause.** The labels of all types were pooled. A snapshot's signatures predated its slot. A partition that was empty now was taken to have had no
rows.

**Fix.** Labels are compared by type, a snapshot rechecks each table, and a row of a newly attached partition before the next fence causes a copy.

**Tests.** `PostgresTablesIT.renamedLabelIsNotConfusedWithALabelOfAnotherType`, `PostgresTablesIT.partitionThatWasEmptiedWhileDetachedLeavesNoRow`,
`PostgresRowsIT.labelThatIsAddedAndRenamedDuringASnapshotIsCorrected`.

**Cost.** One more check of each table in a snapshot, and a [copy](harmless-ddl-interrupts.md) if a partition is written right after its ATTACH.
