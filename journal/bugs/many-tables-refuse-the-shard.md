# Hundreds of tables refused an idle shard

**Found by** a model that looked for other caches' reported problems in Candor.

**How it showed.** With 600 mapped tables and no writes, 55% of the reads were refused.

**Cause.** Each fence and each batch of commits hashed the catalog rows of every table, in one statement with a subquery for each. Each row change and each fence also visited every table.

**Options.** Times are from PostgreSQL 18 on three shared cores, and include the round trip on loopback.

| Option | 1,000 tables | 6,000 partitions | Result |
| --- | --- | --- | --- |
| One subquery over an array of tables | 29 to 35 ms | 54 to 56 ms | Kept for DDL, but it still grows. |
| Hash on another thread | | | Not built. A lease can only start when the hash did, so its age still grows. |
| Hash only after a message of the event trigger | | | Not enough. Plain tables have no trigger, and `event_triggers = off` would go unnoticed. |
| Ask the server whether it has invalidated a prepared statement | 0.3 to 0.7 ms | 0.5 to 0.6 ms | Chosen. |

**Fix.** `CatalogWatch` prepares a statement that names every relation in a `regclass` constant and returns the literal `'now'`. Any catalog change of those relations makes the server
parse it again, which changes that value. Only then does the origin hash the tables. `FollowedTables` finds a change's tables by OID, and a fence visits only withheld and unconfirmed ones.

The server makes a transaction visible just before it sends its invalidations. The watch therefore covers all DDL whose COMMIT has returned, which is what freshness and commit order need,
but not the DDL inside the transaction that is being stored. The trigger's message covers that. Without the trigger, a batch of application commits still needs the hash. Only `pg_locks` shows that a
transaction has finished its commit, and reading it for each batch would contend with every session of the server.

**The store had the same fault.** Each transaction's checkpoint contained every table's signature. Those now have their own record, which is written only when it changes. With 1,000 tables
and about 1,100 single-row commits/s, on PostgreSQL 15 and three shared cores (two runs before, one after):

| | Origin's CPU, cores | Its writes, MB/s | COMMIT to edge, median ms |
| --- | --- | --- | --- |
| One record, no trigger | 0.63, 0.70 | 13, 18 | 58, 60 |
| One record, trigger | 0.78, 0.74 | 27, 27 | 10, 10 |
| Two records, no trigger | 0.33 | 1.7 | 44 |
| Two records, trigger | 0.35 | 0.19 | 10 |

In those runs, installing the trigger refused the shard for about 5 s, because each table was read again; now only those that need it are, and nothing was refused. A reconnect checked
each table twice and refused it for over 7 s.

**Open.** A reconnect still checks each table once, with about 20 queries, which took about 5 s. The first snapshot of those tables took 45 s.

**Wrong guesses.** The first array query looked up each relation's children. With one parent in `pg_inherits`, the planner scanned that catalog 6,000 times, and the shard was never served. The
first watch had its constants beside its subqueries, where the server walks them at each execution to find locks: 1.0 to 1.7 ms with 6,000 partitions.

**Tests.** `PostgresManyTablesIT` counts the hashes. `CatalogWatchIT` checks that each kind of DDL is reported. `ShardWriterTest.commitRewritesTheTablesOfTheCheckpointOnlyIfTheyChanged` counts the bytes.

**Cost.** ANALYZE of a mapped table, and DDL on any schema, cause one hash. Without the trigger, a batch of commits needs two round trips instead of one. The watch still reads the labels of
the served enums, and resolves each unqualified table name that is not in the first schema of the search path.
