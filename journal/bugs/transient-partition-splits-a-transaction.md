# A partition that existed only briefly split a transaction

**Found by** a model that read the PostgreSQL connector for faults and wrote none of it.

**How it showed.** One transaction created and wrote a partition, and a later one dropped or detached it while the origin lagged. In between, snapshots showed the
first transaction's other rows beside a 404 for the partition's row.

**Cause.** No probe of the catalog saw the partition, so its changes belonged to no table and were ignored.

**Fix.** The [event trigger](../postgres-event-trigger.md) has replaced this fix, and closed the case that it left. The server describes a relation again after each ATTACH or DETACH of it or of a parent. At the first change after a description, the origin reads the
relation's ancestors. If it is gone, or if it or an ancestor may have been attached or detached since that change, each partitioned table whose served columns it has is
withheld in the same write, and a running copy of it starts again. Those statements update a relation's rows in `pg_class` and `pg_attribute`, so one older row disproves
them. A row is older if its transaction had ended before a fence that the stream has passed, or is below the slot's `catalog_xmin`.

Three earlier fixes asked whether the relation was published. Models that tested them moved the partition to another published table and back, found that one
query for each partition of a withheld table stalled the stream, and that version 14 goes on streaming a detached partition, whose every write caused a copy.

**What it left.** A table that is loaded, attached and removed between two probes has no change in the stream, so the transactions in between appear without its rows. On
version 14 the stream also omits its later changes. After DROP TABLE no visible catalog row differs from before its creation, and ATTACH changes none of the parent's, so only
an event trigger, which needs a superuser, could record it. After DETACH, each probe would have to scan every table of the database.

**Tests.** In `PostgresHiddenDdlIT`: `partitionThatIsWrittenAndRemovedUnobservedWithholdsItsTable`, `publishedPartitionThatReturnsUnobservedWithholdsItsTransientParent`,
`mappedTableThatIsAPartitionUnobservedWithholdsItsTransientParent`, `partitionThatIsAttachedTwiceUnobservedWithholdsItsTableTwice`,
`partitionThatIsWrittenDuringACopyAndRemovedUnobservedRestartsIt` and `changesOfTablesWithTheSameColumnsCauseNoCopy`. Also
`PostgresManyPartitionsIT.writeToEveryPartitionOfAWithheldTableNeedsNoQueryForEach`, and on version 14 `PostgresTablesIT.partitionThatWasDetachedCausesNoCopyForEachWrite`.
For that case: `PostgresHiddenDdlIT.loadedPartitionThatIsAttachedAndDroppedUnobservedWithholdsItsTable`.

**Cost.** One query after a description of a relation that has the columns of another, partitioned table, at most once for each probe and partition tree. The
stream does not name a partition's parent, so such a relation that is written and attached, detached or dropped at about the same time causes a copy of that table, unless
it stays served.
