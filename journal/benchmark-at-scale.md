# Fitting the benchmark to 40,000 edges

The method of [measuring-the-window.md](measuring-the-window.md) polled every edge for every probe, and one collector kept every sample and
checked every read. At 40,000 edges that is 300 million polls (about 1,400 cores), 20 million samples (954 MB), and 37 checked reads an edge.
[Benchmarking](../docs/contributing/benchmarking.md) describes the result. Everything below ran on 4 cores of a shared 32-core machine.

## The window

Each edge records when it applied each tick, and HTTP reads check those records.

| Question | Choice | Why not the alternative |
| --- | --- | --- |
| What does an edge record? | Every tick, in one ring of 20 s, only while someone asks | Matching probe keys costs work for each key. A ring for the whole run is 3 MB a minute and edge, and a crash erases all of it |
| Which time? | A clock read after the invalidation | The step's `nowNanos` is free, but precedes a storm's invalidations, which can take seconds |
| How does a worker learn a probe's tick? | From the collector, every 2 s | Its own polls name the tick only if one of them succeeds, and a storm's last tick has no key to read |
| When is the "claimed p99"? | A parameter, which a plan takes from the previous run of that scenario | A run's own p99 is known only after its load has ended. It counts from the scheduled write, because a distant worker learns of the acknowledgement too late |
| An edge that does not answer? | Infinite, unless the fault schedule excuses it | It is probably the slowest edge |
| A failed measurement? | Counted apart, and it keeps the time for which the old value was seen | Dropping the pair would hide a starved machine, whose generator and edges are late together |

The hook costs one volatile load for each delta while nobody asks, and a clock read and two stores otherwise. That cost was not measured apart.

100 edges in two JVMs, without TLS or delay, one shard with 40 ms ticks, 5 ms polls and 500 probes. One run each; the long ticks fail the write guard, so these compare the methods and are no speed figures.

| Excess, ms | Every edge polled | 2% polled |
| --- | --- | --- |
| By all edges' records: p50; p99 | 5.5; 14.3 | 3.3; 9.8 |
| Polled edges, by their records | 5.5; 14.3 | 2.2; 7.3 |
| Polled edges, by polls | 10.9; 30.2 | 4.9; 10.1 |
| A poll is later than its record by: p50; p99 | 3.6; 16.3 | 2.5; 5.2 |
| A poll is earlier by: p99; most | 0.1; 47 | 0.6; 3.5 |
| Spot probes that were stale somewhere; predicted by the records | 0; 0 of 50 | 1; 1 of 50 |

With 2% polled, the methods differ by the poll interval. Polling every edge sends 100 polls at once, which adds to both figures, and more to its own.
No edge served an old value after its record in either run.

**Polling can understate the window.** We had taken it for an upper bound. A poll that is sent to a starved edge waits in its socket, and is
answered after the invalidation, so the stale period ends when it was sent. In a cold run of 20 edges, 1% of the polls were over 14 ms earlier than their record; in the next, warm run, none was by more than 3.2 ms.
No client could have seen the old value in that time, but the records are the stricter figure.

Two earlier attempts at 100 edges, with two shards and ticks of 10 and 20 ms, saturated the cores, and the regions stopped serving. In the first, the records still gave a finite
window, p99 1.7 s. The guards rejected it: 54,790 of 55,000 keys were not cached.

## Checking

| Option | Result |
| --- | --- |
| The collector checks everything | Its sample cannot grow with the fleet |
| The collector sends all writes to each host | Estimated: a million writes are 35 MB, so 7 GB from one machine to 210. At 1% loss and 200 ms, one connection carries about 90 KB/s |
| **Each host downloads the writes from the workers that made them, all at once** | The same bytes, from 45 machines over 45 connections each |

**Causal order was not being tested on fleets.** The checker widens each operation by its clock error, up to 112 ms, so two reads of one edge had no order
unless they were 224 ms apart. A host now checks on its own clock, and only other hosts' events are widened. `HistoryTransferTest` has a violation 1 ms wide under an error of 100 ms.

The count of cases did not show this, because every read is a case. The report now also counts *decisive* cases, and a run needs one. With chains of reads at two of 20 edges, 899 of 9,086 cases were decisive.
The checker knows only the dependencies of sampled writes, so its past lags the true one, by an estimated 100 ms at 64 shards. It finds an edge that ignores dependencies only if a shard's stream lags by more.

What is lost: reads of different hosts are not compared, which matters for preloaded versions and for writes that timed out.

**The guard on dropped fill log lines could never fail.** It read `..._dropped_lines_total`, and the metric is a gauge without that suffix.

An edge that gets one read a second almost never repeated one of 64 stable keys, which left the guard on hits without data. It now draws from fewer keys.

A machine takes about 700 bytes of a scenario's report, so six scenarios on 256 machines take about 1.2 MB (estimated from five machines).

## The start

`fleet up` starts the JVMs empty, and then one edge at a time through the supervisor's pipe. The first version started a host's first JVM before the others, as a local cluster does,
which left the first edge alone for 10 s.

One host of 191 edges in four JVMs, with TLS and 100 ms ticks, on **half** of its intended eight cores, which also ran the origins:

| Build | Result |
| --- | --- |
| Before the stream's dials were bounded; 4 shards | 59 edges had not served 60 s after their start |
| After; 1 shard, two runs | 50%, 90% and all served after 25, 34 and 36 s, and 24, 32 and 34 s. The JVMs took 14 s of the first. Each had up to 1,700 open files |

**Both runs then failed under 191 reads a second:** 24% and 27% were served, with thousands of violations of convergence, and in the first 285 of one refetch. The idle edges already used two cores.
The first suspect was the worker's 1,200 TLS connections, whose handshakes timed out. Fewer connections and a 45 s step without probes did not help, and the step after it
had no such timeout and still failed. Cold code, the first dials to owners and the benchmark's own reads were not separated. This layout has not run on eight cores.

## The load generator

One edge of 0.6.0 with TLS, two shards of which one is 100 ms away, 4,000 writes and 25,000 reads a second: one edge's share of 300,000. The generator had two cores.
The cost of a read is the generator's CPU time above that of a run without reads (0.18 to 0.22 cores).

| Three alternating runs | 0.6.0 | Now |
| --- | --- | --- |
| The generator's cores | 0.88, 1.01, 0.94 | 0.50, 0.42, 0.53 |
| Microseconds a read | 28, 33, 30 | 12.4, 9.2, 13.6 |
| Behind its schedule, p99 in ms | 5.4, 23.5, 2.5 | 1.9, 1.1, 1.8 |

The goal was 12 us: the mean meets it, and two of the three runs do not. The title of `0fee3579` claims a third of the old cost, which held only for a variant that was dropped (the third row below).

| Step | Generator's cores | Read p50, ms |
| --- | --- | --- |
| Before | 0.91 to 1.00 | 2 to 7 |
| Reads that are due together share a connection, in three classes: recent keys, recent snapshots, others by round trip | 0.52 to 0.55 | 40 |
| The heap does not grow (page faults were 13% of the profile); lines are scanned 8 bytes at a time. Not measured apart | 0.42 to 0.45 | 35 to 37 |
| Recent keys are also divided by round trip | 0.48 to 0.50 | 1.7 to 1.9, once 13 |
| Near shards share one class | 0.42 to 0.53: no gain above the noise | 1.7 to 21, beside 6 to 63 for 0.6.0 |

**The wrong guess was that recent keys do not wait.** A hot key of a near shard depends on versions of the far shard, and waits up to 50 ms for its delta. Nearly every batch had one.

Pipelining cannot flatter a latency, but it does lower the edge's CPU time, from about 1.07 to 0.83 cores here. It starts at 10,000 reads a second and edge, so figures below that rate are comparable with older ones.
At 5,000, the first variant had a median of 22 ms, in one run.

A worker now generates each region's schedule once instead of once for each thread. It was 0.8 us a read, times four threads in a region of four edges; one edge cannot show that gain.
Of the rest, the kernel has over 40%, in wake-ups and in sends, which on loopback include the receiver's TCP. **300,000 reads a second were not run:** they need more than these four cores.

## A measurement that a packed host survives

The collapsed runs of 191 edges a host showed neither a report nor their bottleneck. Their logs showed that the load began 2.5 s after the preload, which is a storm of 80 million keys, and with 1,150 TLS handshakes on each host.

| Problem | Change |
| --- | --- |
| The preload sank the edges before the load | `fleet preload` runs before they start |
| Handshakes timed out, and were repeated | Each client thread opens four spare connections at a time |
| A sample that did not finish, or a failed download, ended its worker without results | It fails a guard, and the rest is reported |
| 50 spot probes are 150 reads an edge, beside a workload of 30 | A step whose p99 is not known yet has none (`--spot-probes 0`), and the others last longer |
| A heal read 320 keys at each edge, and a failover polled each every 10 ms | Above 200 edges, 2% of them are polled |
| Only the machine's shares of user and kernel time were known | Cores, run-queue length and wake-ups by thread group, and packets by type, for each host. The first rehearsal with them showed 28 runnable mesh threads on 0.6 cores, which led to [the priority](startup-and-gc.md#processes-of-many-edges) |

These changes were not measured one by one. With a host paused, 29% of the probes' reads then waited in the generator, behind others on an edge's two connections, so an edge now has four.

An operator's fault has no instant that the workers know, so a lost origin host is measured as the longest gap in a stream of writes and reads. Its worker is cut off with it, so other hosts write its shards.
With 2 shards on three namespaces, writes resumed after 594 ms and new values after 580 ms (one run).

## One region on one machine

These are the runs of [processes of many edges](startup-and-gc.md#processes-of-many-edges), with one run of each fault. The hosts were namespaces without delay.

| Fault | Edges a JVM | Violations | Served at connected edges | Recovery |
| --- | --- | --- | --- | --- |
| None, 10 s after the start | 48; 96; 191 | 2,731 refusals; none; none | 84%; 95%; 100% | |
| 5,000 departures an hour | 48 | None | 99.94% | The slowest of 21 joins took 2.0 s |
| A third or more of the processes paused for 10 s | 48; 191 | 5 refusals; none | 64%; 87% | |
| All processes paused for 10 s | 191 | None | 100%, from 10 s later | Not timed |
| A partition from the origins for 10 s | 96 | None | 100%, from 10 s later | 285 ms |

The pause of a third misses the guard of 99.9%. In a simulation of it, a tenth of the other hosts' reads timed out for the whole pause. After the later changes to holders, 5% to 8% did.

## Thirty regions

Real processes did not fit: 30 edge JVMs beside nine replicas never became ready on four cores, where three regions did. So these figures are **simulated**, with 30 regions of 4 edges,
64 shards of 3 replicas in three sites, 1% loss, 60,000 writes a second, and 500 reads a second in each region. No read was refused.

| Packets a second, in all | Idle | Under load |
| --- | --- | --- |
| Aggregated pushes | 54,000 | 54,000 |
| Clock samples, between 60 gateways and 192 replicas | 43,000 | 43,000 |
| Holders' reports and grants | 26,000 | 67,000 |
| Values and their requests | 0 | 111,000; twice that in the first seconds |
| All | 146,000 | 297,000 |

That is 6,500 a second at each of 45 origin hosts before replication, and 10,000 at a region's only host. Every row has one share for each region. Clock samples are the largest idle cost that the stream does not need, and were not reduced.
