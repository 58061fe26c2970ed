# Rows with one key and a NULL partition column replaced each other

**Found by** a model that tested the PostgreSQL connector and wrote none of it.

**How it showed.** The later row was served in place of a refusal. After its deletion, the remaining one was 404.

**Cause.** Rows of one key were identified by their partition columns, but NULLs are distinct in a unique constraint.

**Fix.** Such rows are all kept, and told apart by their bodies.

**Tests.** `PostgresTablesIT.rowsWithANullPartitionColumnAreDistinct`.

**Cost.** Such a key is refused while it has several rows.
