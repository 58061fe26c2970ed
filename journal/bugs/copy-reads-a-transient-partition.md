# A copy kept the rows of a partition that was attached only while it ran

**Found by** a model that read the PostgreSQL connector for faults in its table copies.

**How it showed.** A partition was attached after a copy had read the catalog, and detached right after the COPY. Its rows stayed served, with no end.

**Cause.** A query resolves names and partitions in the current catalog, whatever its snapshot. The table's signature was equal before and after the copy.

**Fix.** Before it releases the table, a copy or snapshot compares the relations that its query has locked with those that it expected, and starts again if
they differ. That also covers another table that has the mapped name for that time.

**Tests.** `PostgresCopyIT.partitionThatIsAttachedOnlyDuringACopyLeavesNoRow`.

**Cost.** One query of `pg_locks` for each copied table.
