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
0.4 s and restored service, while the other two needed 2.6 s. The test then passed once on two shared cores.
`LeaderHandoverTest.departingLeaderThatWinsItsOwnHandoverTransfersAgain` forces the re-election, and fails without the wait or without the repeat.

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

## Elections that interrupted each other

On the reference fleet, writes resumed after up to 1.9 s and reads after 2.7 s. Ratis's timer fired again whenever a vote or a first append took 200 ms. Since `6dcfb04` the probes select one
candidate, which counts as alive while it probes. Since `477021a` a new leader's grants travel with its first delta. Their separate measurements were lost.

## A first election generated 200 classes

A class-load log of a follower's first failover showed about 215 lambdas and method handles being generated, about 1 ms each, which was most of the time from its candidacy to its first answer.
We had assumed that the AOT cache held them, but with ZGC it does not. A classic CDS archive of the same training run does: a start now generates 330 lambdas instead of 1,470, and a failover about 20 classes.

On the stand-in, alternately killing and pausing a machine at full load, in ms from the scheduled fault:

| build | machines | leaders lost | writes p50 | worst | visible at an edge p50 | worst |
| --- | --- | --- | --- | --- | --- | --- |
| AOT cache | first set | 14 | 882 | 1,414 | 1,052 | 1,859 |
| CDS archive | first set, up to 17% steal | 8 | 979 | 2,861 | 1,332 | 3,680 |
| CDS archive, `1048f9a` | second set | 8 | 663 | 1,094 | 893 | 1,348 |

In the second row the last fault came late, because the previous round's replicas were not ready, and that counts. The rows do not isolate the archive's gain. **The target of 1 s is missed.**

In the last row, a successor served 160 to 430 ms after its candidacy began. A handover between warm replicas takes 20 to 100 ms. The difference is cold code:
in a profile of the first second on one machine, the compilers had 41% of the new leader's samples and HTTP 19%. Ratis also syncs a vote, a new log segment and its configuration in turn.
`admin.warm_up` on origins would compile that code, but it delays every start, and was not measured here.

## All replicas lose power

The fault audit found a shard that resumed 14 to 17 s after its ports had opened. Ratis learns the commit index only from a leader, so the replay began after the election,
beside the clients' retries, and on whichever replica had won. A leader submits one entry at a time, so all but the last two entries of any log are committed. A replica now replays them at its start, and
joins elections afterwards. The two fastest replicas therefore decide.

On the stand-in, all origins were stopped at one instant at 23,400 writes a second, and then lost their unsynced data and their memory files. The load continued.

| build | acknowledged keys read back; lost | writes resume after the first open port | after the start command |
| --- | --- | --- | --- |
| `8463172` | 62,142; 0 | within 7.9 s | 16.1 to 19.1 s |
| `1048f9a`, other machines | 28,923; 0 | within 7.0 s | 15.5 to 18.1 s |

Neither history had a violation. The replay took 0.7 to 6.7 s. **Part of the gain is only a move**: the replay now precedes the opening of the client port, from which the audit counts.
The audit's repeat had shards serving 3 to 7.5 s after that point, but one region still refused 12 reads beyond the limit ([audit.md](audit.md)).

The rest is the start of six JVMs on eight cores, which are fully busy for 16 s. On one core, the compilers were 48% of a start, the main thread 19% and the replay 14%.
No flag removes it. Seconds from the start command until the last shard served, after a kill and without load:

| defaults | the JVM's own compiler thresholds | no pretouched heap | lower compiler load feedback | C1 only |
| --- | --- | --- | --- | --- |
| 15.3, 13.7 | 12.5, 12.7 | 12.1 | 13.7 | 9.8 |

Each of these gives up steady-state speed or gains nothing, so the defaults stay.

## A host that drops every packet

With [thirty regions](ladder.md#thirty-regions), writes resumed 2.5 to 4.8 s after an origin host was cut off. Two causes were found by reading: a new leader could [hand over at once](leader-placement.md#leaders-circled),
and the load generator ignored a redirect's `Location`, and so could wait a second time for the lost replica. Their gains were not measured separately. The figures below are from `a1e26efa` or just after it.

| Set-up | Longest gap in writes, ms | In new values at an edge |
| --- | --- | --- |
| `rehearse.py`: three origin hosts with a leader and two followers each, TLS, 300 writes a second, no delay; each host cut once | 641, 553, 552 | 465, 551, 552 |
| Simulated: 24 shards with aggregators, up to 256 ms, 1% loss; four replicas cut, one or two of them aggregators | | 591, 570, 536 |
| The fleet, one cut | 1,388 | 1,293 |

**The fleet still misses the target of 1 s.** Its successors served within 0.7 s. A client leaves a silent leader after 500 ms, and then connects to a replica whose write path may be cold; we attribute the rest to that, without a trace.

The namespaces showed one more fault: a probe of the lost replica failed after 4 s or more, not 2 s. `SSLSocket.close` reads once more, for the socket's whole read timeout, which is 60 s after an append.
It delayed no election. `ReplicaLinks` now shortens the timeout before it closes a socket.
