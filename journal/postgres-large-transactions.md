# PostgreSQL: a large transaction beside the stream

The problem: the stream's thread converted and stored each row, so fences waited behind a large transaction. An UPDATE of 470,000 rows refused the whole shard for 3 to 4.5 s, and one of 47,000 took 0.4 to 0.5 s to appear.
PostgreSQL's own decoding takes 0.6 to 1.2 s and 0.09 s.

## The mechanism

The stream's thread keeps all decisions about DDL, order and dependencies, and only the rows move to other threads.

1. A transaction is large once it exceeds the buffer, or its first megabyte predicts that. Each table with a further row gets a `RowDeferral`.
2. If it is spooled, a summary has its relations and logical messages, so the stream's thread skips to the commit in constant time. DDL, a TRUNCATE or a running copy needs the rows in order, and then that thread copies them to a backlog.
3. One write has the first rows, the withholdings, the instant and the dependencies. Its checkpoint lacks those tables, so any later session copies them.
4. Once that is sealed, a thread stores the rest. Later changes of those tables go to a backlog, and their own writes still carry their dependencies.
5. At a fence, the stream's thread stores the last megabyte with the release.

| Option, compared by argument | Why not |
| --- | --- |
| Copy the tables | Reads 1.25 million rows to store 470,000, and waits for the table's writers |
| One thread for each table, as for a copy | A transaction of many tables would read its spool once for each |
| One queue for all tables | A huge transaction would keep another one's tables withheld |
| Decide by the spool's size | An unchanged TOAST value makes a small transaction large, and an unlisted column the reverse |

The default buffer fell from 64 to 16 MiB. One write of 64 MiB has 240,000 rows, which at the measured 4 to 5 us a row outlasts the lease. The cost: transactions between the two sizes now refuse their own tables.

`PreparedRows` converts consecutive rows of an open transaction, up to the buffer's size. It is a cache of the spool, used only if the table's definition is the same object at the commit. It stops at the first row that needs a stored value or reports an error.

## Measured

PostgreSQL 15, 1.25 million rows, 3,900 background rows/s and TLS. **The database, the origins, the edge and the clients shared three cores of a busy machine,** and saturated them. No idle machine was available, so the targets of 0.25 s and 2 s are not shown.

Three replicas, two alternating runs, in ms. The new build also has the write buffer and the batch path.

| | 0.7.0 | New |
| --- | --- | --- |
| 47,000 rows are visible, a process's first | 1,291 and 923 | 711 and 1,039 |
| The six later ones | 364 to 951, median 650 | 305 to 563, median 376 |
| 470,000 rows: the longest pause of another table | 4,563 to 5,994 | 36, 50, 79 and 3,161 |
| Of its own table | 4,561 to 6,336 | 4,667 to 8,352 |

The pause of 3,161 ms began 1.8 s before the COMMIT, when no row was being stored. It was not traced. In 20 other such UPDATEs without a fault, on builds with this mechanism, no read of the other table was refused.

Each step alone, with one replica and one run each:

| Step | Without | With |
| --- | --- | --- |
| Conversion while streaming: the stream thread's CPU after the COMMIT of 47,000 rows, ms | 84 to 151 | 45 to 59 |
| The same: until visible, ms | 248 to 362 | 216 to 274 |
| Parts of 4 MiB instead of 1: the pause of 470,000 rows after a process's first, ms | 2,061 and 2,076 | 1,791 and 1,929 |
| A pause of 300 us after a blocked read in a block: the stream thread's CPU for 470,000 rows, ms | 959 to 1,126 | 958 to 1,103 |

The first three rows come from one pair of runs that switched all three steps. The last step gained nothing here, probably because a reader on saturated cores seldom blocks. On a machine with spare cores, a prototype that paused whenever the socket was empty halved the refusal.
That rule was not kept: with TLS each row is a record, and `available` returns 0 after each.

### On four cores

[The manual](../docs/performance.md#large-postgresql-statements) has later figures. They are lower than those above, but the set-up differs (four cores, no background rows, no TLS), so they show no gain of the code.
In a profile of a single copy, the thread that converts the rows and the commit thread had about equal samples. The largest parts were decoding the spool (29% of the first), formatting keys (22%) and bodies (21%), and writing records (25% of the second). Nothing was changed.
The two refusals of another table were not traced.

## What failed

**A leader change still refuses the other tables.** A graceful stop paused them for at least 4.7 s, the end of the measurement, while 470,000 rows were being stored, and for 1.9 s while that transaction was open. One without a large transaction refused nothing.
The successor's stream starts at the slot's `restart_lsn`, which moves only at a record of running transactions, every 15 s. It therefore decodes the transaction again, even though the checkpoint has passed it; that took 1.2 s in one log.
`pg_log_standby_snapshot` could move it sooner, but needs version 16 and a grant, and does nothing for an open transaction. The fix is a stream on each follower, with its own slot. It is not built.

## Tests

`CommitHistory` compares an edge's snapshots with the database's state after each commit, and each row at the end. One build had three mutations:

| Mutation | Failure |
| --- | --- |
| Later changes bypass the backlog | `PostgresLargeTransactionIT.laterCommitsOfOtherTablesPassItAndThoseOfItsTablesFollowIt` |
| The checkpoint keeps a deferred table | `PostgresLargeTransactionFailoverIT` |
| The dependencies of the skipped part are dropped | None on real processes, where the cause arrived before the release. `WalReaderTest.detachedRowsLeaveTheirDependenciesInTheTransaction` asserts them |

The main code gained 1202 lines and lost 181. Tests gained 534 and lost 6.
