# Checks of many tables held the replication stream

**Found by** two models that tested the PostgreSQL connector and wrote none of it.

**How it showed.** A TRUNCATE of 100 tables, each with 130 rows and a collection, refused another table for 0.7 s in one of four runs. A reconnect with 200 tables at a round trip of 10 ms never ended.

**Cause.** The stream's thread checks a table with about 24 queries. A TRUNCATE changes each table's row in `pg_class`, so each was checked, which was two thirds of that thread's work in a profile. Meanwhile the stream sent no status, and the server ended it after 30 s.

**Fix.** The catalog's hash has a second part for what a TRUNCATE changes. If only that differs, and the table has new files, one query reads them. The thread sends a status between tables, once a second.

| Four runs | A later UPDATE is visible after | Runs with refusals |
| --- | --- | --- |
| Before | 0.78 to 1.48 s | 1 |
| After | 0.43 to 0.70 s | 0 |

**Rejected.** Withholding the tables that a time limit leaves unchecked would copy them all after a `GRANT ON ALL TABLES`.

**Tests.** `PostgresManyTablesIT` counts the checks after a TRUNCATE, and `OpenPostgresBugsIT.slowReconnectEnds`.

**What remains.** The cost still grows with the tables. Other DDL on many tables, and a reconnect, check each in full, and refuse the shard meanwhile.

**Independent test.** A model that wrote none of the fix ran TRUNCATE in 14 transactions, with and without the event triggers. They also changed columns, names, the identity, the publication, persistence or a parent, or rolled it back. Every served row equaled the table's.
`slowReconnectEnds` now has a third of the tables, and its proxy sets a third of the `wal_sender_timeout`. It still fails without the status messages, and also if the reconnect is too short to need them.
