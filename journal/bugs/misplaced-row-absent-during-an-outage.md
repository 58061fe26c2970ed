# A misplaced row stayed 404 during its origin's outage

**Found by** a model that ran the manual's assumptions on real processes and wrote none of the code.

**How it showed.** With one origin stopped, rows that the application committed in its database were 404 at the shard of their keys, for the whole outage.

**Cause.** Only the origin of a row's database reported it. The [first change](misplaced-row-of-a-stopped-origin.md) argued that no fix exists, but its two executions cut the database off too. If only the origin is down, the database still answers.

**Fix.** The shards form a ring. Each leader polls the next shard's database every 100 ms for a recent fence. Without one, an `OriginMonitor` scans that database's keys repeatedly, sends the messages that the missing origin would send, and monitors the following shard too.
It also ends a scan that blocks DDL, which is otherwise that origin's task. In the reproduction, the last 404 was sent 0.10 s after the COMMIT without a placement rule, and 0.14 s after it with `modulo`.

| Option | Why not |
| --- | --- |
| Require a CHECK constraint | It refuses reference tables, needs CRC-32 in SQL, and stops every existing deployment at its upgrade |
| Refuse absent keys while any origin is down | That origin would be a coordinator |
| Every shard monitors every other | With 64 shards, each database would have 63 more connections |
| Stream from a copy of the stopped origin's slot | Its delay would not depend on the table's size, but it can take the slot or WAL sender that the returning origin needs, and it misses a lost slot and an attached partition. Not built |
| Scan only rows with a recent `xmin` | It still reads the whole table, and misses attached partitions |

**What remains.** A round of scans is followed by a pause of 100 ms plus four times its duration, so a row can be 404 for over 1 s if the round takes over about 150 ms. The stream above is the fix left to try. A shard whose own database is down monitors nothing, and the previous one takes over.

**What cannot be told apart.** In one execution the application commits a misplaced row, and the database fails before any origin has read it. In the other it fails without that commit. Every node sees the same, and the key's shard must serve in the second.

**Tests.** `PostgresMisplacedRowsIT.misplacedRowOfAStoppedOriginIsNotReportedAsAbsent` was expected to fail. It read the key once, 1 s after the commit, which depends on the machine's load. It now waits for the refusal, which never came before, and also covers a paused origin, two missing origins in a row and the marker's removal.
Its former assertions are in `misplacedRowOfAStoppedOriginAndDatabaseIsNotReportedAsAbsent`, which is expected to fail.

**Cost.** With several shards, each database has one more connection, with ten queries a second. While its origin is down or takes a snapshot, scans use a second one for up to a fifth of the time.

## Independent test

A model that wrote none of the fix ran it on real processes with PostgreSQL 18. After three switchovers of the stopped origin's database, a misplaced row was refused 0.26 s after its commit. A reference table of 3,000 rows stayed served during an outage, and its deleted row became 404.
It found that the monitor [ended snapshots](monitor-ended-a-snapshot.md).

The changed test was weaker than the former one, since it allowed the suite's general timeout instead of 1 s. It now allows the 4 s of the other reports, and the 1 s is in `misplacedRowOfAStoppedOriginIsReportedDuringASlowScan`, which is expected to fail.
