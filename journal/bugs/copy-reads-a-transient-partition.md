# A copy kept the rows of a partition that was attached only while it ran

**Found by** a model that read the PostgreSQL connector for faults in its table copies, and a model that tested the connector and wrote none of it.

**How it showed.** A partition was attached after a copy had read the catalog, and detached right after the COPY. Its rows stayed served, with no end.
So did the rows of another table, or the values of an unlisted column, that had the mapped name only during a snapshot.

**Cause.** A query resolves names and partitions in the current catalog, whatever its snapshot. The table's signature was equal before and after the copy.

**Fix.** Before it releases the table, a copy or snapshot compares the relations that its query has locked with those that it expected, and starts again if
they differ. It also requires that the name still leads to the table, and not to another one or a view. Rejecting every other lock was wrong: the planner locks the tables that an index predicate reads. A snapshot then reads each table's columns again, as a copy
did already, and leaves a table with an altered column to a copy.

A model that tested this fix found two gaps. No lock keeps a schema's name, so schemas that were swapped and swapped back left a view's rows. If the schema's
catalog row has changed since the snapshot, no other locked relation may have the table's name now. A rolled-back change does not count;
another model found that it refused a table with its partition's name for good. And an index predicate that read a partitioned table failed every copy.
Only the table's own tree counts now; `pg_partition_tree` omits a partition that is being detached by the planner's rule.

**Tests.** `PostgresCopyIT.partitionThatIsAttachedOnlyDuringACopyLeavesNoRow`, `PostgresHiddenDdlIT.namesThatAreSwappedOnlyDuringASnapshotLeakNothing`,
`schemasThatAreSwappedOnlyDuringACopyLeakNothing` and `tableWhoseIndexReadsAnotherTableIsServed`.

**Cost.** Three catalog queries for each copied table, and a copy if a served column is altered during a snapshot.
