# A TRUNCATE exhausted the heap, or refused other tables

**Found by** a model that tested the PostgreSQL connector and wrote none of it.

**How it showed.** A TRUNCATE of 95,000 rows with keys of 600 bytes ended a 256 MiB origin at every start. One of 10 rows refused the shard for up to 2 s, beside 1.25 million rows with the same literal prefix. One of several tables copied the later ones.

**Cause.** `TransactionBuffer.deleteKeys` counted the matching keys of one table, and neither their bytes, nor the other records that it scanned, nor the earlier tables' deletes.

**Fix.** The scan charges each record that it reads, and each delete against the rest of the buffer. When either is spent, it starts a `Truncation`. The tables of a transaction share both budgets.

**Tests.** `PostgresCostIT.truncateOfLongKeysStaysWithinTheBuffer`, and `StoredRecordTest` for the limit of the scan.

**Cost.** More tables are swept, and a reconnect or a large transaction during a sweep copies its table.

**Independent test.** A model that wrote none of the fix truncated and refilled six tables with one literal prefix, also twice in one transaction. Their collections and sampled rows equalled SQL. A TRUNCATE of 100 tables [still refused the shard](replaced-changes-weigh-nothing.md).
