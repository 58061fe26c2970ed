# Late and repeated writes

## The problem

Three reproductions brought an older value back:

- A batch waited 20 s in the socket of a paused follower, which then forwarded it over a newer write. Every timeout began when the process read the request.
- A batch ignored `If-Match`, which the manual told writers to retry with.
- The Java client took a proxy's 503 for "nothing was written", and repeated a PUT.

## When did a request reach the socket?

These options were compared by argument; only the last was built.

| option | why not |
| --- | --- |
| Drop a write whose client has closed | A proxy keeps the connection open, and a half-close is legal |
| Kernel timestamps, `TCP_INFO` | They give the newest segment's time, not the oldest unread byte's |
| Refuse every old connection after a pause | Misses requests that wait behind pipelined ones, and refuses fresh writes on idle connections |
| Count from the last read that emptied the socket | A bulk loader never lets it empty, and would be refused after 5 s with 40 ms of backlog |
| **That, or an empty poll, or more bytes read than the socket holds** (`ArrivalTracker`) | Chosen. On an idle connection it overestimates by at most 200 ms |

A timer alone is not evidence: after a pause it can run before the socket is read. Only the run before the last proves a finished poll.

## The next hop

"3 s remain" in a forwarded request says nothing about the time in transit, or about a pause between writing the field and sending it. Wall
clocks may be wrong. A token from the receiver's monotonic clock works between two nodes, but not through a balancer or a failover. Ticks
are a clock that the whole shard shares, so a write carries a range of ticks, and a refusal returns the current one. Any estimate is safe for
ordering, since the shard enforces whatever range was sent. The lower bound does two jobs: it puts a session's next write above every
unanswered attempt, and it proves that a retry falls within the retention of its idempotency key.

## A commit that is itself late

A paused single copy or a full disk finishes its commit long after the 504, while reads went on showing the old value. Ending the leases would
have stopped reads on a full disk. Instead the commit stays unsealed and its inverse is committed, built from the last sealed snapshot.

That left a hole: a leader lost between the two commits left the write in effect, after reads had denied it for any length of time. The first
idea was a second durable round for each commit. It only moves the question, since the second record can be late too: a successor cannot tell a late
commit from an acknowledged one. What made the write late was the reads. Stamps now stop 8 s into a commit with writes, so a commit that a successor
keeps was denied for at most 5 + 8 + 0.9 s. That covers commits with PostgreSQL rows as well, which are never undone.

A full disk must still serve. A failed append leaves the record incomplete, so that commit is refused instead of retried. A failed sync may be on
the disk, so it is retried and reads stop. RocksDB distinguishes them only in its message; if that changes, `OriginIT` fails and the origin refuses reads.

## Idempotency keys

One store key for each would double a write's skip-list inserts and add a delete. A commit stores one record, 21 B a write, and the leader maps
64 bits of each key to that record's tick; only a repeat reads the store. A failed condition is recorded too. Otherwise the retry gets 412, and the
delayed first attempt succeeds later. Retention is 2 minutes because a new leader loads the map before its first write: 470,000 keys at the reference rate.

Cost, on a 32-core AMD EPYC virtual machine: one single copy without TLS, 39 Java sessions in a closed loop, 3,900 PUTs a second, seconds 15 to 30 of
each process, alternating builds.

| build | p50 | p99, ms | client CPU, us a write | origin CPU, us a write |
| --- | --- | --- | --- | --- |
| before | 10.0 ms | 13.4, 12.4, 13.6 | 448, 440, 481 | 144, 134, 152 |
| with keys, tick ranges and arrival times | 10.0 ms | 12.6, 12.7, 12.6 | 464, 470, 487 | 177, 176, 179 |

## A version that the disk lacks

A single copy on an old disk starts at the wall clock, above the lost ticks, so `Candor-After` looked satisfied. Treating the client as a witness would let any
reader stop a shard. Each epoch now records the last write that it inherited, and only the request is refused. The first idea was the tick ceiling, but a
copy taken within 500 ms of the lost write has a ceiling above it. The last write's tick is exact, once the empty ticks that pages send to applications are marked by their index.
