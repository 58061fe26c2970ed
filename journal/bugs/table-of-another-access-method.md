# A table of another access method stayed stale

**Found by** a model that read the PostgreSQL connector for faults and wrote none of it.

**How it showed.** The check accepted the table, and its inserts never arrived while its lease stayed fresh. This was seen with an access method that was written for the test and, like a columnar
one, logs nothing for logical decoding.

**Cause.** The check assumed that the WAL describes the rows of every logged table.

**Fix.** A table or partition whose access method has another handler than the heap's or pg_tde's fails the check. A model that tested the first fix found that it read `pg_proc`,
which a database may revoke from the role.

**Test.** `PostgresCheckIT.partitionOfAnotherAccessMethodIsRefused`, and without `pg_proc` `printedStatementsPrepareADatabaseForAnUnprivilegedRole`.

**Cost.** An access method with its own decoding is refused too. pg_tde was not run; its handler returns the heap's routines. A table that took another access method and returned to the heap
between two probes was not copied; such a database now needs the [event trigger](../postgres-event-trigger.md).
