# A partition that existed only briefly split a transaction

**Found by** a model that read the PostgreSQL connector for faults and wrote none of it.

**How it showed.** One transaction created and wrote a partition, and a later one dropped or detached it while the origin lagged. In between, snapshots showed the
first transaction's other rows beside a 404 for the partition's row.

**Cause.** No probe of the catalog saw the partition, so its changes belonged to no table and were ignored.

**Fix.** The origin lists the published relations once a second. A change of a relation that is in no served table, and in no list from before that change,
withholds each partitioned table whose served columns it has, in the same write. The first fix asked whether the relation was still published. A model that tested it
moved the partition to another published table, and found that one query for each partition of a withheld table stalled the stream. Another found that version 14 goes on
streaming a detached partition, whose every write caused a copy, so only a relation's first such change counts.

**Open.** The partition goes unnoticed if it was listed or has caused a copy before: it was published in another way, the session began after its move to another
published table, or it is attached and detached again.

**Tests.** `PostgresHiddenDdlIT.partitionThatIsWrittenAndRemovedUnobservedWithholdsItsTable`, and on version 14
`PostgresTablesIT.partitionThatWasDetachedCausesNoCopyForEachWrite`; expected to fail: `publishedPartitionThatReturnsUnobservedWithholdsItsTransientParent`.

**Cost.** One query a second. The stream does not name a partition's parent, so a relation that is written within about a second of its publication, and that no served
table has, causes a copy of the partitioned tables with its columns.
