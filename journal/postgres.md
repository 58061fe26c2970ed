# PostgreSQL as the source

The problem: an application's `COMMIT` must count as an acknowledged write, although the origin hears of it later, and of some changes never.

[postgres-table-copies.md](postgres-table-copies.md) and [postgres-large-transactions.md](postgres-large-transactions.md) record what later replaced the handling of DDL and of large transactions below.

Unless stated otherwise, figures are from `PostgresBenchmark` (one shard, 1.25 million rows, 20,000 row changes/s in transactions of 10, three edges) on a 32-core machine that other jobs also used.

## Freshness: fences

| Option | Result |
| --- | --- |
| Compare the stream with `pg_current_wal_lsn()` | Not built. An asynchronous commit is acknowledged before it is flushed, and an LSN means something else after a failover. |
| A heartbeat table | Not built. It adds DDL and dead tuples to the user's database. |
| A transactional logical message with its start time | Chosen. Its commit flushes all earlier WAL, and it can only return from the server that it was written to. |

The same fence answers `recordCommits`, so that call needs no LSN either. Tick reports between origins carry the leadership's stamp, not the fence's: two shards that each wait for the other's verdict on a bogus dependency would otherwise never get one.

## Resuming

Comparing the stored LSN with the slot's misses a restored file copy: it has the slot and the timeline, and its WAL can pass the stored LSN with other transactions. The origin instead confirms only the start of its last commit record, and requires that exact transaction (LSN and commit time) to be replayed first. That one rule covers an advanced or recreated slot, an old store and an old database.

## Changes that do not fit one write

A snapshot or a 400 MB transaction cannot be one store commit. A staging table with an atomic switch would keep memory bounded, but fences wait behind the transaction, so leases would lapse anyway. The origin therefore stops stamping, waits 1.1 s and writes in place. The wait is needed even if the lease has already lapsed: the parts do not carry all dependencies, and after 1 s freshness hides what those replaced.

A snapshot compares each row with the store, and marks key IDs in a bitmap to find deletions. Rewriting everything would be simpler, but would empty every edge's cache of the shard. A cluster with 1.25 million rows is ready after 10.2 to 12.5 s.

## Rows that cannot be served

A 404 for an oversized row would be a wrong answer, and stopping the shard would let one user's text cause an outage. The origin stores a marker, and only that key is refused.

## DDL

Event triggers need a superuser and run inside the application's transactions. Each fence hashes catalog rows instead, with their `xmin`, so reverted changes count too.

- Wrong guess: leaving `relfilenode` out entirely, to spare `VACUUM FULL` a snapshot. An independent review found two wrong answers. A rewrite for an unlisted column between the slot's export and the COPY made the table look empty. A partition set to UNLOGGED and back in one transaction hid its changes. Both now have tests.
- `publish_via_partition_root` hides the TRUNCATE of one partition, so partitions are published as themselves.
- From version 18, a generated column in the replica identity makes UPDATE fail once the table is published, so that is an error of the check.

## A 47,000-row UPDATE

With protocol version 1, timers in the follower gave, for three such commits: 4 to 44 ms until the first message, 69 to 278 ms to receive and convert the rows (59 to 184 ms of it the origin's CPU), and 132 to 241 ms to store and seal them. Only the transfer can move before the commit.

| Option | Highest lease age, nine UPDATEs each, alternating runs |
| --- | --- |
| Transfer after the commit | median 571 ms, 422 to 692 |
| Stream while the transaction runs, into a spool file | median 466 ms, 365 to 572 |

Streaming is kept, because a distant edge adds its round trip to these ages. Its first version trusted the stream's abort messages and **served rolled-back rows**: on PostgreSQL 15, a subtransaction that began before a reconnect was streamed, but its rollback was not. The likely cause is that the server spills it to disk first and then does not mark it as streamed. The origin now asks `pg_xact_status` about each subtransaction at the commit; `rollbackToASavepointFromBeforeAReconnectIsHonored` reproduces the case.

When the machine had 70 to 110 runnable threads, or its host withheld CPU time, the same UPDATE reached 0.9 to 1.4 s, past the lease.

## The window from COMMIT

An HTTP write is acknowledged after its tick is sealed; a SQL commit before. The floor of what the WAL path adds at p99 is thus one tick interval (10 ms) plus one store commit. Six runs at a load average of 19 to 50 added 10.9, 12.4, 13.1, 14.3, 15.4 and 17.5 ms, and four later ones at 35 to 105 added 14.8, 16.1, 21.6 and 21.9 ms. The run with the lowest HTTP window (8.0 ms at p99) was the one at the floor, so the rest is probably scheduling delay; no idle machine was available to confirm that. Starting the store's commit early cannot help, as there is one per tick. With `origin.tick_interval=5ms`, the one comparable run added 6.0 ms at the median instead of 8.4 to 11.5, but still 12.3 ms at p99, so the default stays.

## Do the tests detect anything?

| Removed | Failure |
| --- | --- |
| Dependencies on stored transactions | The short audit: 17 causal-order and 47 consistent-page violations |
| The 1.1 s wait | Half of a split transaction is visible |
| The comparison of the first replayed transaction | A stale row after the slot was advanced |
| The leadership's stamp in tick reports | The test of invalid dependencies |

## Three caveats that were wrong answers

These options were compared by argument; only the chosen ones were built.

| Problem | Rejected | Chosen |
| --- | --- | --- |
| An unlisted asynchronous standby is promoted, and the old primary still accepts fences | Refusing whenever one is attached makes adding a read replica an outage. Polling its address would send credentials to a host that nobody configured | Promotion begins with its departure. From then on a fence counts only if the application commits here after it, so a busy database loses nothing when a replica restarts |
| A row in the wrong database answers 404 | Stopping the finder's table leaves the owner's 404, and breaks reference tables. Scanning every other shard is quadratic | The finder writes the key into the owner's WAL, and the owner stores a marker unless it has the row. A scan at each session's start replaces a durable queue. A marker whose removal was lost, as by TRUNCATE, stays until the table's next copy |
| An invalid dependency was dropped | Waiting out the lease turns one bad client into an outage. Withholding its tables misses later transactions | One round of tick reports, then a dependency on every shard |
