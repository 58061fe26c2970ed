# Harmless statements refuse a table

**Found by** a model that tested the PostgreSQL connector and wrote none of it.

**How it showed.** Five statements that were documented to cause no interruption did; a large TRUNCATE refused the whole shard.

**Cause.** The catalog shows only the present state. It does not tell a partition's TRUNCATE from a rewrite, which column was rewritten, or whether a
partition was empty when it was attached.

**Fix.** One new enum label needs no copy. A TRUNCATE of over 100,000 rows is stored by a copy, beside the other tables.

**Open.** That TRUNCATE and the other three cases refuse their table for one copy. On version 15, each of the three changed the same columns of
`pg_class` and `pg_attribute` as a history that changes rows without a message in the stream:

| Harmless | Needs a copy |
| --- | --- |
| TRUNCATE of a partitioned table | The same, after a partition was written while it was unlogged |
| `SET DEFAULT` and a new column with a volatile default | `TYPE int USING amount * 2` and that column |
| ATTACH, then INSERT | INSERT, then ATTACH |

A probe can see a TRUNCATE before the stream delivers it, so using its message would mean storing all transactions up to it as one. A large TRUNCATE needs a stored
rule that makes a range of keys absent, which changes the store's format. Neither was built, since a mistake in either is a wrong answer and today's cost is a refusal.

**Tests.** `PostgresTablesIT.labelThatIsUsedAtOnceNeedsNoCopy`; expected to fail: `PostgresTablesIT.emptyPartitionThatIsUsedAtOnceNeedsNoCopy`.
