# PostgreSQL: ordered DDL, and one table at a time

The problem: the WAL has no DDL, and has a commit before its standby does. Fences hashed the catalog, so a transaction's rows could appear up to a lease before its DDL, and any difference copied the whole shard through a new slot.

## When a transaction may be stored

| Option | Result |
| --- | --- |
| Event triggers | Not built: they need a superuser. |
| Compare the commit's LSN with `pg_stat_replication` | Not built: it repeats the server's quorum rule, and does nothing for DDL. |
| One query returns `pg_current_snapshot()` and the catalog hashes; a transaction waits until that snapshot shows it | Chosen. It covers the standby and the DDL, and one probe covers every commit before it. |

The probe adds a round trip and up to 1 ms of pacing to the window from COMMIT. With it, the p99 window from COMMIT exceeds an HTTP write's by 8.7 to 12.2 ms on a quiet machine, where one tick is 10.

## Refusing one table

A marker for each row would rewrite the table twice. One stored rule makes a pattern read as a marker instead, and its release raises the table's versions. The rule must invalidate cached rows inside one commit, so above about 25,000 keys it names every ID of the shard.

A new slot waits for every open transaction of the server, so a copy uses an ordinary snapshot and skips the streamed transactions that it shows. Applying the stream directly during the copy would fail on an UPDATE that keeps a TOAST value whose row is not copied yet, so the changes are spooled. A large transaction withholds its tables in the same way, which removes its 1.1 s wait.

Wrong guess: that a dropped publication always ends the stream. PostgreSQL 18 continues, and every table then retried its copy without end. The session now checks the publication itself.

## An UPDATE of 300,000 rows

It has 75 MB as changes. Timers on three busy cores showed two serial steps after the commit: 0.3 to 0.9 s to convert the first 64 MiB, then 0.6 to 1.5 s to store them. The lease covers 0.9 s of the sum. A spooled transaction's length is known, so one that will overflow is now stored from its first megabyte, in 3 MiB parts, and the steps overlap. The floor is the store's one thread, about 1 s of CPU, half of it in RocksDB's write.

Beside a crash audit on the same disk, nine UPDATEs paused reads for 1.7 to 6.6 s before (median 3.9), and 0.7 to 4.3 s after (median 1.5).

Alone on an idle virtual machine with 32 AMD EPYC cores, at `788e5f0`, three runs of `PostgresDdlBenchmark` with three UPDATEs each gave these longest pauses of reads, in ms. The target is 1 s.

| UPDATE after the origin's start | The updated table | Another table |
| --- | --- | --- |
| First | 1,469, 1,260, 1,055 | 1,457, 1,255, 1,057 |
| Second | 616, 839, 559 | 399, 839, 397 |
| Third | 566, 525, 760 | 171, 12, 118 |

The median is 760 ms, but the first UPDATE missed the target in every run. In those three and in one second UPDATE, reads of the other table were refused too. Code that is not yet compiled is the likely cause; it was not profiled.
