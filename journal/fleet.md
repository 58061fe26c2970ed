# From 31 machines to 1,000

The goal was 10,000 real edges on 1,000 small machines under the reference load, with no violated promise.
**It was not reached.** 312 edges pass every guard, one region of 1,336 keeps the promises with a poor tail,
and the run of 10,111 edges failed. [Performance](release-figures.md#real-fleets) has the figures.

## The roofline on these machines

The stream is under 1 MB/s, so bandwidth is not the limit. Packets are: the VMs' user-space tunnel costs 55 to
100 us of the machine's own CPU for each. At the default 300 to 400 messages a second, that is 2 to 4% of a core per
edge before acknowledgements and before any work. Ten edges saturated a core, and we settled on seven.

The excess of one (write, edge) pair has a floor of about one tick and one bundle. The 312-edge run's median is 12 ms.
The window is the maximum over all edges, so its p99 at N edges is about the 1 - 0.01/N quantile of pairs if edges
are independent: p99.997 at 312 edges. It measures the longest pause of any machine. That is why 74 ms missed the
target of 50 while the pair p99 was 35 ms.

## What the rehearsals found

| Bottleneck | Change | Its own gain |
| --- | --- | --- |
| One-core gateways and owners saturate | `prefer_seeds` puts these duties on 8-core seeds | Not measured alone |
| In a mass start, an edge whose first view lacks the seeds appoints itself gateway | Other edges wait 2 minutes before they do | Not measured alone |
| Edges of one host each receive their own copy of the stream | `group_by_host` | One copy per host |
| A fill cost 27 packets | The fill lane acknowledges every fourth frame | About half the packets |
| The compiler needs 30 to 60 CPU seconds, which one core takes from the edges | Less inlining | Not measured alone |
| Key IDs were decoded one call at a time | Decoding in blocks | None with the default compiler settings (17 ns a key); 23 to 16 ns with less inlining |
| Serial and G1 paused for 15 to 200 ms | ZGC, with a fixed and pretouched heap | Not measured alone |

A wrong guess: turning the optimizing compiler off. Gateways then lose the AES intrinsics, and collapse.

## Storm and heal at 312 edges

On 40 machines, 64% busy at the median, the storm lapsed leases (97.1% of reads served) and violated "one refetch" 3 times.
Commit `2855b38` changed how a slow owner is treated. On 58 machines, 38% busy, the same storm passed every guard. The
code and the machines changed together, so the overloaded case has not been shown to be fixed.

The first 20-minute heal took 4.1 s at the median edge and 16.3 s at the last, with 51 MB of repair per edge.
[heal.md](heal.md) has the causes and the fix.

A second 20-minute run, with the fix (`160fd2c`, 104 edges on 18 machines), gave **no heal figure**. We removed the partition
six minutes late, after the benchmark had ended. It shows only that the connected region had no violation during 304 million
writes. Schedule the heal together with the cut.

## 1,000 machines

Commit `c8b9654`: 921 one-core machines with 7 or 8 edges, 60 eight-core seeds with 64, and 18 origin machines, in 30
regions on 8 sites.

| Phase | Reads served | "One refetch" violations | Pair excess p50 | Write p99 |
| --- | --- | --- | --- | --- |
| Warm-up, 25 s | 89.7% | 3,068 | 34 ms | 112 ms |
| Steady, 125 s | 69.5% | 4 | 40 ms | 19 ms |
| Steady again, 110 s | 61.5% | 247 | 44 ms | 20 ms |

From 4 to 13 regions refused reads. No checked read returned a wrong answer, and the origins stayed healthy. The median machine was
half idle. In the failing regions that we inspected, the seeds' JVMs spent their time collecting garbage. We see two causes, and
could not separate them:

1. **Our sizing.** To reach 10,000 edges we put 64 on each seed, with 70 MB of heap for each, and `prefer_seeds` then put
   all of a region's gateways and owners in those two JVMs.
2. **An unrehearsed change.** The build had the first version of the heal fix: a reorder buffer of 7.7 s with no limit in
   bytes, and a repair that was recomputed on every flush (fixed in `f3bd523`). A gateway that fell behind allocated more,
   and fell further behind.

The lesson is to rehearse the exact commit, and the exact layout of one region, before the large run. There was no machine
time for a second attempt, so the later fixes are untested at this size, and the "one refetch" violations have not been
traced one by one.

## Following up on one machine

With 20 ms ticks, the full data size fits 32 cores. With 10 ms ticks it did not: an origin costs 0.37 to 0.41 cores when it has them, at about 1,900 wake-ups a
second, and its profile is flat. Huge pages saved 7% and the serial collector 4% more (one run each, side by side). The first attempts also gave
25 edges only two threads, and served 2% to 8% of the reads, with 3 repeated fills.

| Failure on the fleet | Likely cause | Evidence for the fix |
| --- | --- | --- |
| "One refetch" | Paused or lagging owners counted as crashed, and a rerouted query ran twice | [12 real edges with pauses: 1,384 repeats before, 0 after](one-refetch.md) |
| 3 refusals after the 5% kill | Snapshots restarted under packet loss until their deadline | [Simulated at 4% loss: 12 before, 0 after](one-refetch.md) |
| Whole regions refused reads | Slow gateways kept their duties | [Simulated only, and not in every case](slow-gateways.md) |
| Slow joins, and refusals under churn | A cold edge had duties at once | [Worst join 1.3 s at full size](joins.md) |
| The 16 s heal | Decoding, the origin's scan, and a full socket | [6.0 s](heal.md#that-fix-was-not-enough) |

## The next bottleneck, and 40,000 edges

The next bottleneck is a region in which many relays lack CPU at once. They [resign in successive groups](slow-gateways.md), which takes about 30 s,
and nothing slows the writers meanwhile. A paused owner's misses are refused for up to 8 s.

A real run of 40,000 edges with a meaningful window needs about a third of a core and 200 MB of heap for each edge, as the
312-edge run had: 12,000 cores. Each region's gateways should have processes of their own. The origins' stream cost follows
the number of regions, not of edges, and was 0.6 core per shard at 30 regions.

## The reference fleet

Three runs of 96 edges and 64 shards of 3 replicas, on different machines each time, at 25,000 reads/s unless stated. All failed the write guard.

| | `2ee6f7c` | gateways own no slots, 5 ms bundles, delay-based admission | `3bfbd63`: admission starts later; machines chosen by steal |
| --- | --- | --- | --- |
| excess p50; p99, ms | 135; not measurable | 36; 332 | 24; 77 and 69 |
| recent read p99, ms | 430 | 80 | 70 and 57 |
| served: steady; storm; 5% paused | 99.88%; 97.6%; over 99.9%, 3 violations of convergence | 100%; 98.9%; 99.43% | over 99.99%; 99.77%; 99.74% |
| 125,000 reads/s: served; hit p99 | 92%; 19 s | 78%; 1.2 s | 68%; 2.2 s |

**A quarter fleet is not a stand-in.** It had an excess p99 of 39 ms (write guard failed) a few commits before the first column. Its load for each edge is the same in reads,
but a quarter in stream. With 64 shards, the four gateways of a region each receive 5,800 packets a second where a leaf receives 1,850, and they also owned slots.
On the slower machines they saturated, and every edge below them had a p99 of 45 to 50 ms.

**The profile** of an edge's machine at 260 reads/s, in percent of one core, is flat inside each thread:

| | read thread | stream thread | tunnel | load generator | compiler and collector | outside these threads |
| --- | --- | --- | --- | --- | --- | --- |
| median edge | 25 to 30 | 9 to 11 | 20 to 24 | 11 to 16 | 5 to 9 | about 25 |
| gateway without slots | 17 to 20 | 22 | 29 | 15 to 20 | 2 to 6 | about 50 |

The roofline is packets: at about 100 us each in the tunnel and kernel, a gateway's 8,300 a second take most of a core before any work.
A region also receives 88,000 pushes a second for 6,250 reads, which is about 30% of the read threads' time.

**Admission by delay bounds the queues but serves less.** At 125,000 reads/s it cut the hit p99 from 19 s to 2 s, and the served share from 92% to 68%.
The machines differ between those runs, so neither figure is its effect alone. Time in socket buffers is invisible to it, and owners do not shed their peers' queries.

**CPU steal decides much of the write guard.** In the second steady run of the last column, the 11 origin machines with under 0.5% steal had a write p99 of 16 to 28 ms, and the 8 with 10% or more had 33 to 88.
Choosing machines by a 20 s test did not keep steal away. A quarter fleet of that commit had 33% to 47% on its worst machine, an excess p99 of 149 and 58 ms, and also failed the guard.

Not tried: more gateways with fewer shards each, a repeat that shares the next tick's packet, and a takeover threshold that a storm does not trip (it caused 162 grants).

### All figures of `3bfbd63`

Its machines had the least CPU steal in a 20 s test of 157, and the floor was 21 ms. Times are p99 in ms. No run violated a promise.

| Figure | Target | Measured | Result |
| --- | --- | --- | --- |
| Stale window; excess | excess 50 | 172 and 165; 77 and 69 (median 24) | missed |
| Excess of (write, edge) pairs: p99; p99.9 | | 36 and 31; 64 and 55 | |
| Time to visible everywhere | window + 50 | 499 and 252 | missed |
| Read of a key that the region read recently | 30 | 70 and 57 (median 5) | missed |
| Any other read, less its round trip | 50 | 85 and 69 | missed |
| Snapshot of recent keys; any other, less its round trip | 175; 175 | 127 and 96; 126 and 83 | met |
| Write | 25 | 45 and 55 | missed |
| Mesh bytes per invalidation | 4 | 4.7 | missed |
| Reads served at 25,000; 62,500; 125,000 a second | 99.9% | over 99.99%; 99.96%; 68% | missed at 125,000 |
| 250,000 reads/s: served; hits; refusals | 80% of the best rate; 50; 100 | 83,000 a second (the best was 93,000); 8,900; 8,500; leases lapsed | missed |
| 3 storms of 3 million keys: worst acknowledged; excess; served | 1,000; 300; 99.9% | 2,793; median 496, and 8% not measurable; 99.77% | missed |
| 5% of the edges paused for 10 s: served elsewhere; excess | 99.9%; 100 | 99.74%; p90 70, and 3% not measurable | missed |
| An origin machine killed, another paused: writes resume; every edge has a new value (worst) | 1,000 | 1,935; 2,666 | missed |

### `218e862` on machines that were not selected

[Performance](../docs/performance.md) has these runs. They include the packet cuts, the spare, miss batching and the new elections, and nearly every tail is longer than above.
Only the mesh bytes, the failover and the hit latency in overload clearly improved. The machines differ, so **a regression is not excluded**: the median edge's excess p99 was about 42 ms,
where all pairs together had 31 to 36 above. The next run should alternate the two commits on one set of machines.

| CPU steal of an edge's machine, second steady run | under 2% | 2% to 10% | 10% to 35% | 43% to 52% |
| --- | --- | --- | --- | --- |
| Edges | 29 | 45 | 17 | 5 |
| Their excess p99, ms | 25 to 70 | 29 to 92 | 27 to 104 | 118 to 516 |

Origin machines with at most 3% steal had a write p99 of 20 to 35 ms, and the three with 35% or more had 128 to 332.
Dropping the eight worst edge machines did not remove steal: another one then lost 47%, and had a p99 of 261 ms where the next worst had 75.

**Convergence.** The leader-loss run had 429 violations. The five that the report lists are reads that one edge refused after 2.7 s; its machine lost 56% of its CPU time. The others were not traced.
The overload runs had no violation of "one refetch", with [the fix for starved owners](read-admission.md#a-saturated-region).

**The first steady run reported 63 violations of integrity, from a fault of the benchmark.** The collector starts without the last 1% of the workers after 15 s, and that worker
preloaded its shards for another 38 s. Reads then returned versions that no recorded write had produced. The five listed violations are of that worker's shard, and their keys and times
match its progress; the history was not kept, so the other 58 are attributed by inference. The collector now waits for every worker that preloads.
That run's speeds were like the second's: an excess p99 of 575 ms and a write p99 of 96.

## The reference fleet at 218e862

**Every run in this section failed the write guard, so its speeds are only indicative.** One run violated convergence, as marked.

130 virtual machines on four sites, with default settings, TLS, MTU 1,500, 1% loss and the round trips of
`candor-bench/fleet/round-trips.txt`: a collector, 33 8-core origin machines, and 96 2-core machines with one edge each.
Each also runs its share of the load generator and a user-space packet tunnel. The clock error was 4 to 17 ms on symmetric links.
Before the load, a program that only forwards the stream reached the last edge machine in 23 ms at p99.

The machines were shared, and five edge machines lost 43% to 52% of their CPU time to other tenants. The slowest edge sets the window:
those five had an excess p99 of 118 to 516 ms, and the median edge about 42. An earlier commit, on machines selected for low CPU steal,
had [much shorter tails](#the-reference-fleet). No run compares the two commits on the same machines.

```sh
# start
--shards 64 --replicas 3 --regions 4 --fill-logs
# run
-- --keys 80000000 --writes 250000 --reads 25000
```

The commit is `218e862`. Times are p99 in ms, from one run of each scenario. The steady runs lasted 30 s after 60 and 80 s of warm-up;
the figure in brackets is from the second, without the two slowest edge machines of each region. A probe that is not seen everywhere within 5 s is not measurable.

| Figure | Target | Measured | Result |
| --- | --- | --- | --- |
| Stale window; excess | excess 50 | 629 (327); 524 (261), with a median of 112 (38) | missed |
| Excess of (write, edge) pairs: p50; p99; p99.9 | | 12 (11); 90 (48); 303 (106) | |
| Time to visible everywhere | window + 50 | 1,134 (562) | missed |
| Read of a key that the region read recently | 30 | 324 (124), with a median of 9 (8) | missed |
| Any other read, less its round trip | 50 | 365 (158) | missed |
| Snapshot of recent keys; any other, less its round trip | 175; 175 | 511 (194); 682 (277) | missed |
| Write | 25 | 110 (112) | missed |
| Mesh bytes per invalidation | 4 | 3.9 (3.7) | met |
| Reads served at 25,000; 62,500; 125,000 a second | 99.9% | 99.99% (100%); 99.5%; 71% | missed from 62,500 |
| 250,000 reads/s: served; hits; refusals | 80% of the best rate; 50; 100 | 62,000 a second (the best was 94,000); 1,495; 1,972; leases lapsed | missed |
| 3 storms of 3 million keys: worst acknowledged; excess; served | 1,000; 300; 99.9% | 3,527; median 424, p99 not measurable; 97.7% | missed |
| 5% of the edges paused for 10 s: served elsewhere; excess | 99.9%; 100 | 99.6%; median 110, p99 not measurable | missed |
| 5% killed | The same | 99.3%; median 86, p99 not measurable | missed |
| An origin machine killed, another paused: writes resume; every edge has a new value (worst) | 1,000 | 735; 1,474. **429 refusals violated convergence** | missed |

The median machine is 59% busy at 25,000 reads/s. [An earlier section](#the-reference-fleet) has the profile.
