# Harmless statements refuse a table

**Found by** a model that tested the PostgreSQL connector and wrote none of it.

**How it showed.** Five statements that were documented to cause no interruption did; a large TRUNCATE refused the whole shard.

**Cause.** The catalog shows only the present state. It does not tell a partition's TRUNCATE from a rewrite, which column was rewritten, or whether a
partition was empty when it was attached.

**Fix.** One new enum label needs no copy. A TRUNCATE of over 100,000 rows is stored by a copy, beside the other tables.

**Open.** That TRUNCATE and the other three cases refuse their table for one copy.

**Tests.** `PostgresTablesIT.labelThatIsUsedAtOnceNeedsNoCopy`; expected to fail: `PostgresTablesIT.emptyPartitionThatIsUsedAtOnceNeedsNoCopy`.
