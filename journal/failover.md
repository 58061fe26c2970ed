# Failover time and replicated write latency

## Failover

The target is 1 s from the loss of a leader until writes and reads resume. `candor bench leader-loss`
counts reads as resumed when every edge has served a write of the new leader. Half of the edges were 100 ms
of round trip away.

The floor is 370 to 470 ms: an election timeout of 200 to 300 ms, about 20 ms for the vote and two commits,
50 ms for the delta and 100 ms for the fill. The best failovers come close, at 470 ms.

The first 24 failovers, on 8 cores, took up to 872 ms for writes and 1,237 ms for reads. The slowest were
first terms of their processes. A class-load log showed over 300 classes loaded during the failover.

| option | result |
| --- | --- |
| Run the leader's code on a store in memory at startup (`LeaderWarmUp`) | First failover of a new cluster, alternating runs: writes in 991, 779 and 913 ms against 915, 1,224 and 1,085 ms. Kept, although the ranges overlap. |
| An election timeout below 200 ms | Not tried. It would save about 60 ms, and we saw collector pauses of 94 ms. |

On 32 cores the worst of 24 is now 723 ms for writes and 1,011 ms for reads, which misses by 11 ms; no read
was refused. Two costs remain for a first term. The HTTP path and Ratis's leader code are still cold.
Reads follow writes by 300 ms instead of 150, which matches a TCP and TLS handshake from the owner to the
new leader; we did not confirm that by a trace.

## Write latency

The floor of the p99 is one tick, 10 ms, plus a commit of about 5 ms. Ten minutes at 20,000 PUTs a second
gave 34 ms, against a target of 25 ms. Logging each slow commit beside the collector's and RocksDB's events
showed one of about 30 ms every 1.1 s. That is the time to write 4 MB, the step in which Ratis fills its
log file with zeros.

| option, one run of 55 s each, three replicas on one disk and 8 cores | write p99 |
| --- | --- |
| preallocation of 4 MB | 38 ms |
| preallocation of 256 KB, chosen | 26 ms |
| also flush and compaction limited to 48 MiB/s | 25 ms; not kept, because it would limit bulk loads |

On 32 cores the p99 is 18 to 23 ms. The remaining slow commits, 25 to 85 ms, follow collector pauses and
snapshots, which delete old log segments.

## A departing leader that wins its own handover

`RollingRestartIT` failed twice on overloaded machines, with 3 s or more of refusals. The successor was too slow to win its
election, the departing leader won the next one, and then exited as leader. It now stays, for up to 5 s, until another
replica leads, and repeats the transfer if it is re-elected. We did not forbid its candidacy, because its re-election took
0.4 s and restored service, while the other two needed 2.6 s. The test then passed once on two shared cores; no test forces the re-election.

## Losing a whole machine

Ratis sleeps for a random timeout and only then checks the leader's silence, so detection took up to twice its 200 to 300 ms. `ElectionTimer` asks for pre-votes at 220 and 280 ms.
On the stand-in of origin-write-path.md, alternately killing and pausing a machine at full load, in ms from the scheduled fault:

| | leaders lost | writes p50 | worst | visible at an edge p50 | worst |
| --- | --- | --- | --- | --- | --- |
| Ratis's timer, no compression | 10 | 890 | 1,475 | 1,126 | 1,928 |
| `ElectionTimer`, same machines | 10 | 747 | 1,179 | 953 | 1,562 |
| also follower key index, ZGC, AOT cache and compiler flags, other machines | 12 | 583 | 1,108 | 908 | 1,348 |

The target of 1 s is missed. In the last run the logs show a successor serving after about 0.3 to 0.65 s, and the guard on served reads passed. Its first answers come up to 0.5 s later; we attribute that to
the backlog of writes on HTTP code that a follower never ran. An edge at 200 ms then needs 500 ms: the delta, a report and grant, and a fill. Its floor is about 800 ms.
Untried: warming the HTTP path of followers, and a grant that travels with the first delta.

A run with faults every 18 s reported 4.7 s. The previous round's replicas had needed 19 s to restart, so the fault itself came 4 s late.
The exact timer also reacts to every stall of 220 ms. One election without a fault occurred in the last run, while the load generator was checking its history.

## Spreading leaders, and planned handovers

Ratis's peer priorities hand over at once, with writes in flight, and forbid a transfer away from the preferred peer. `LeaderPreference` decides instead, from the host names alone.
A handover pauses writes for 30 to 70 ms between warm replicas, and for up to 550 ms to one that has just restarted. Requests wait at every replica meanwhile (`HandoverGate`).

The first version handed over right after a failover, and during one, which doubled the outage. The fault audit also found that it repeated fills in transit, and lapsed the leases
of a PostgreSQL shard. It now waits, drains the value logs first, and leaves such shards alone.
