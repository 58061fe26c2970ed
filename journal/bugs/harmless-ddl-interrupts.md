# Harmless statements refuse a table

**Found by** a model that tested the PostgreSQL connector and wrote none of it.

**How it showed.** Five statements that were documented to cause no interruption did; a large TRUNCATE refused the whole shard.

**Cause.** The catalog shows only the present state. It does not tell a partition's TRUNCATE from a rewrite, which column was rewritten, or whether a
partition was empty when it was attached.

**Fix.** One new enum label needs no copy. A TRUNCATE of over 100,000 rows is stored by a copy, beside the other tables.

The other three cases needed the [event trigger](../postgres-event-trigger.md). On version 15, each of them changed the same columns of
`pg_class` and `pg_attribute` as a history that changes rows without a message in the stream:

| Harmless | Needs a copy |
| --- | --- |
| TRUNCATE of a partitioned table | The same, after a partition was written while it was unlogged |
| `SET DEFAULT` and a new column with a volatile default | `TYPE int USING amount * 2` and that column |
| ATTACH, then INSERT | INSERT, then ATTACH |

**Open.** A TRUNCATE of over 100,000 rows refuses its table for one copy. It needs a stored rule that makes a range of keys absent, which changes the store's format.

**Tests.** `PostgresTablesIT.labelThatIsUsedAtOnceNeedsNoCopy` and `emptyPartitionThatIsUsedAtOnceNeedsNoCopy`; `PostgresTriggerIT.truncationOfAPartitionedTableNeedsNoCopy` and
`rewriteNeedsACopyOnlyIfItConvertsAServedColumn`.
