# A partition that existed only briefly split a transaction

**Found by** a model that read the PostgreSQL connector for faults and wrote none of it.

**How it showed.** One transaction created and wrote a partition, and a later one dropped or detached it while the origin lagged. In between, snapshots showed the
first transaction's other rows beside a 404 for the partition's row.

**Cause.** No probe of the catalog saw the partition, so its changes belonged to no table and were ignored.

**Fix.** A change of a relation that is no longer published withholds each partitioned table whose served columns it has, in the same write.

**Test.** `PostgresHiddenDdlIT.partitionThatIsWrittenAndRemovedUnobservedWithholdsItsTable`.

**Cost.** The stream does not name a partition's parent. A relation that is removed right after a write also causes a copy of other partitioned tables with its columns.
While a table is withheld, each of its written partitions costs one query a second.
