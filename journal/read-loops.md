# Finishing misses on their HTTP loop

**The problem.** The most-read keys are the most-written, so most reads miss. A miss cost 250 us, and passed the one control thread twice, which took 11 to 15 us of it even with pipelining. So one edge served 29,000 pipelined misses a second on one core, and 50,600 on four.
At 5,000 reads a second the profile was flat: sends 21%, epoll 16%, the read rule and flights 12%, cache insertion 9%, HTTP objects 8%.

**The roofline** is a C program with TLS: 48 to 53 us for a hit and 117 to 140 us for a regional miss at light load, and 15 to 22 us when saturated. At light load the cost is wake-ups, so only batching in time goes below it.

## The design

[The read rule](../docs/contributing/read-rule.md#on-an-http-loop) has the cases. These choices differ from the prototype, which had no sessions, retransmission, gaps or conditional requests:

| Choice | Why |
| --- | --- |
| Messages name the key, and have no request ID | A late duplicate after a restart could give an ID's new read another key's value. A key costs about 15 bytes. |
| The control thread can take one fetch, and not only a whole read | In a small region an edge holds a quarter of the shards, so most snapshots would otherwise be handed over. A holder's loop uses the same call for a query that it cannot answer. |
| Every fetched version is cached, not only at its second fetch | The second read of an unchanged key must be a hit. The install wakes no thread. Until it has run, a shared table answers reads of the same tick, and a read of a later tick wakes the control thread and waits for it. |
| A late fetch is not moved. Up to 16 for each shard are also given to the control thread | That thread has the failure detector. With every timeout handed over, the prototype fell to latencies of seconds three times. |
| A holder that is behind waits up to 30 ms | Only the asker's control thread can confirm a probable version, because the recent deltas are not published. |
| A stale stamp is looked up again for the version's last tick | An answer from a distant origin is current at a later tick than its query. With the arrival's stamp alone, a hot key at a round trip of 600 ms could never be served. |
| A miss keeps its request's bytes, and is encoded like a hit | Netty's message objects stay out of the path. A large body or a rare refusal becomes an exchange in the same queue. |
| Watches use the control thread | A watch follows its entries in the index, so they must be cached before it gets its answer. |

**A mistake found by reading.** The first version let the control thread start a queued read with the time of its current poll. That time can precede the request, by a whole pause, and an expired lease then looks live. A task now carries its earliest time.

**A mistake found by the simulator.** A read that the loop had handed over had no deadline until the control thread started it, so a starved edge broke the 2 s limit (`WriteStormReadTest`). The loop now refuses such a read itself.

## Polling in batches

A busy loop sleeps until 2 ms after its last poll (`LoopPacer`). A client that awaits each answer would lose most of its rate, so the loop compares its rate with an unpaced window, and backs off.
The first trigger counted only queries and answers. It never fired at 5,000 reads a second, because hits, joined fetches and two loops divide that count.

## Measured

Three edges and three shards with TLS shared four cores, under about 8,000 writes a second. One edge, on one core, took all reads from a C generator; 5% were snapshots. Other jobs kept the machine's load at 90 to 190 on 32 cores, and the compilers were still active.
These are two alternating runs of each build, not three. The later builds also have the stream's frames and the packed slots. CPU time is that of all edges' threads above idle, without the collector and the compiler.

| | 0.7.0 | Loops | Loops and batches | Target |
| --- | --- | --- | --- | --- |
| 1,300 reads/s of 150 hot keys, 40% hits: us a read | 183; 174 | 165; 179 | 141; 161 | 120 |
| 5,000 reads/s, 58% hits: us a read | 78; 86 | 91; 83 | 85; 72 | 55 |
| its p50, ms | 0.2; 0.8 | 0.5; 0.4 | 2.5; 2.1 | |
| Pipelined Zipf mix, 70% to 80% hits: reads/s | 20,500; 30,200 | 48,300; 53,800 | 45,500; 53,600 | 150,000 |
| 200,000 offered: served a second | 33,100; 26,600 | 59,700; 29,700 | 48,900; 71,700 | 90% of the peak |
| its p99, s | 4.1; 4.4 | 3.8; 4.4 | 4.1; 3.5 | 0.15 for refusals |

**Every target is missed.** The loops double the saturated rate, and gain nothing at light load, where the shared loop had already removed the hand-offs. Batches gain about 10% there, which is near the noise, for 2 ms of latency.
At 5,000 reads a second, system calls are over half of a loop's time. Saturated, the collector takes a fifth of the core, and the cache's lookups a tenth.
The overload was mostly hits, which are never refused, so its queue stays in the sockets. Bounding it needs the prototype's refusal of unparsed requests.

Not measured: more than one core, the reference's hit rate of 3% to 14%, HTTP/2, a slow shard on real processes, and the gains of the snapshot encoder and of caching late answers by themselves. Pages still pass the control thread.

## Where an edge's time goes at the reference's load

Four warm edges with two loops each took 2,000 reads a second each, beside 23,400 writes, on 0.55 to 0.62 cores an edge. The shares are of the whole process, from async-profiler with kernel stacks, on a busy machine.

| Part | Share | Largest items |
| --- | --- | --- |
| HTTP loops | 48% | System calls 13, queries and answers 13, TLS 6, slot lookups 4; these overlap |
| Control thread | 26% | Pushes 5.5, copies for followers 4.5, closing records 3, installs 2.7 |
| Mesh thread | 11% | Closing records 2, copies over TLS 3 |
| Collector | 9% | 18% to 24% in an overload: a cached key is six objects |
| Compilers | 5% | A third in the first 20 s |

The profile is flat, and no Java method has 4% by itself. A dependent load took 160 ns in an array of only 4 MB, so every wake-up starts with cold caches. Misses that got cheaper in isolation were a small part of this, which is why the reference showed no gain.

| Poll interval | Cores of the loops | Read p50, ms |
| --- | --- | --- |
| None | 0.33 (while compiling); 0.42 | 3.6; 1.2 |
| 1 ms (chosen) | 0.34 | 2.1 |
| 2 ms | 0.30; 0.38 | 3.8; 4.1 |
| 4 ms | 0.30 | 6.2 |

These ran in turn in the same processes. The interval of 2 ms had caused the slower median. A holder also looks in its slot log before its cache now, which was not measured by itself.

## The reference beside 0.6.0

[The performance page](../docs/performance.md#twelve-edges-on-one-machine) has the setup, and the runs of `9bc373df`. These are three alternating runs of `99084402`. The host withheld 38, 62 and 2 core-seconds from 0.6.0, and at most 5 from the other.

| Figure | 0.6.0 | `99084402` |
| --- | --- | --- |
| 24,000 reads/s: runs that pass every guard | 3 | 3 |
| The same: excess p99, ms | 26, 17, 12 | 9.9, 9.0, 9.7 |
| The same: cores an edge | 0.83, 0.74, 0.67 | 0.69, 0.67, 0.67 |
| The same: read p50, ms | 2.0, 2.0, 1.6 | 2.7, 2.6, 2.6 |
| Storms: reads served | 99.8%, 99.8%, 100% | 100%, 100%, 100% |
| The same: read p99, ms; cores an edge | 971, 949, 601; 0.77 to 0.80 | 288, 231, 300; 0.72 to 0.76 |
| 100,000 reads/s: runs that pass every guard | 1 | 2 |
| The same: read p50; p99, ms | 46, 38, 30; 357, 257, 218 | 3.8, 4.4, 7.2; 156, 159, 176 |
| 300,000 reads/s: served | 72%, 76%, 73% | 87%, 99%, 85% |

In storms, `37c6cb53` had a read p99 of 1.5 s or more and took 0.85 to 0.97 cores, while 0.6.0 stayed as here in its two runs without CPU steal. The cause was [a key set that each lookup parsed again](storm-lookups.md). In later runs with CPU steal, `99084402` refused reads too.

## Later runs of the reference

These had the same setup. Three runs of each commit alternated.

| Figure | 0.6.0 | `37c6cb53` | Target |
| --- | --- | --- | --- |
| 24,000 reads/s: runs that pass every guard | 1 | 1; in two, refusals violate convergence | 3 |
| The same: excess p99, ms | 123\*, 10, 9.8 | 13, 9.0, 10.4 | 10 |
| The same: cores an edge | 0.83\*, 0.68, 0.69 | 0.85, 0.72, 0.77 | 0.3 |
| The same: read p50, ms | 22\*, 1.6, 1.7 | 3.0, 2.7, 2.8 | |
| Storms of 281,000 keys: reads served; all violate convergence | 46%\*, 100%, 99.7% | 97.8%, 99.4%, 99.6% | 99.9% |
| 100,000 reads/s: runs that pass every guard | 0 | 2 | 3 |
| The same: read p50; p99, ms | 456\*, 38, 37; over 10,000\*, 283, 259 | 79, 5.6, 4.9; 1,164, 167, 161 | p99 200 |
| 300,000 reads/s: served; all violate convergence | 55%\*, 75%, 72% | 59%, 87%, 79% | 99.9% at 400,000 |

\* The host withheld an eighth of the CPU time. No other promise was violated.

Storms have become cheaper since. These three runs are of `dcd363c8` with [two later changes and added counters](storm-lookups.md#measured), on an idle machine and without a comparison with 0.6.0. Each ran the load of 24,000 reads a second, and then `candor bench storm` with the same load and `--warm-up 8s --storm-keys 281000 --rounds 3`.

| Figure | Three runs | Target |
| --- | --- | --- |
| 24,000 reads/s: runs that pass every guard | 3 | 3 |
| The same: excess p99, ms | 10, 10, 10 | 10 |
| Storms: refused reads; violated promises | none; none | 0.1%; none |
| The same: the slowest storm is acknowledged, ms | 951, 935, 922 | 1,000 |
| The same: excess p99, ms | 110, 70, 85 | 50 |
| The same: write p99; read p99, ms | 44, 34, 29; 191, 157, 155 | 100; none |

**Every storm run failed the guard for probes with a failed measurement, so its speeds are only indicative.** In the first 6 to 7 s of the warm-up, the new cluster refused 15,000 to 42,000 reads.

## Options of the JVM

Three edges shared four cores of a busy machine with three single copies and the load generator, under 4,000 writes a second, at `6f187ed9`. Each edge of a run had another option, and the options rotated, so each ratio is between edges of one run.

`perf` found the same flat profile as above. At 12,000 reads a second an edge, 75% of them hits, the loops took 47%, the control thread 22%, the young collector 14% and the mesh thread 9%; the kernel had 19% of these.
The largest method was the cache's hash lookup, with 5%. Such an edge needs 0.66 cores with 16 connections, and one with 1,500 reads a second 0.43: **most of a light load's cost is its wake-ups, not its reads.**
In the first 15 s of a load, the two compilers take 0.2 cores more, and C2 stays near that for 40 s.

| Option | Result at 1,500 reads a second an edge | Kept |
| --- | --- | --- |
| Transparent huge pages | The loops took 8%, 7%, 8%, 10%, 8% and 4% less. At 8,000 reads a second: 5% less, 2% less and 5% more | Yes |
| The same for `malloc` (`glibc.malloc.hugetlb`) | With the former, 5% to 7% less in three runs, so nothing by itself | No |
| An initial heap of 900 MiB in place of 128 MiB | The collector took 0 to 0.030 cores, with a mean of 0.015 against 0.022. In a load's first 15 s, 0.011 to 0.014 against 0.025 to 0.045 | Where `cluster up` is given a large heap. Deployed edges had it already |
| An origin's limits on inlining, with and without its thresholds | C2 took 10% to 50% less from the 15th to the 38th second, and the warm loops 2% to 7% more | No: it saves two CPU seconds once |
| No uncommon traps (`PerMethodTrapLimit=0`) | No less compilation | No |
| Only C1 | A quarter less CPU in the first 15 s, and 30% to 40% more when warm | No |
| `MaxTenuringThreshold=1`, at 8,000 reads a second | The collector took 0.043, 0.081 and 0.077 cores, against 0.057, 0.062 and 0.052 | No |

Here only compiled code gets huge pages, because ZGC's heap is shared memory, for which these machines disable them. They would help it: a dependent load in 256 MB took 219 ns with them and 472 ns without, in one run of a C program.
The slot logs take their pages from `malloc`, 16 KiB at a time, and get none either. Their lookups are 4% of an edge, so that was left.

**The kept options save under a tenth, and the target of 0.3 cores needs over half.** Fewer wake-ups would take fewer busy threads at a light load, such as one loop that also does the control thread's work. That was not built.

## Each interface

`candor-bench/misses/interfaces.py` gave the edge's CPU time for a hit in us, with TLS, 16 connections and values that are JSON order books. Three runs of each build alternated on an idle machine; the later one was the change that became `3ba5b592`.

| Request | 0.6.0, HTTP/1.1 | Later | 0.6.0, HTTP/2 | Later |
| --- | --- | --- | --- | --- |
| GET of 150 B | 28, 26, 26 | 28, 27, 28 | 52, 49, 55 | 57, 50, 50 |
| Snapshot of two | 55, 50, 50 | 36, 31, 47 | 83, 77, 76 | 89, 67, 62 |
| Page of 150 B | 27, 25, 27 | 28, 28, 24 | 56, 52, 59 | 53, 64, 55 |
| GET of 200 KB | 241, 190, 234 | 196, 230, 210 | 290, 252, 375 | 248, 332, 312 |
| Snapshot of two | 3,767, 3,502, 4,268 | 1,422, 1,586, 1,598 | 3,435, 3,115, 3,882 | 1,589, 1,611, 1,688 |
| Page of 200 KB | 192, 210, 247 | 199, 229, 216 | 298, 288, 362 | 294, 327, 309 |
| Watch event of 150 B, median delay in ms | 2.1, 2.6, 3.0 | 3.0, 3.4, 3.4 | 2.9, 3.0, 2.9 | 3.0, 3.1, 2.7 |
| The same of 200 KB | 14.4, 10.3, 15.1 | 6.5, 7.5, 5.7 | 9.3, 8.5, 9.9 | 5.5, 6.1, 5.4 |

**The worst gap was a snapshot of large JSON values.** With values that had no quotes it took 1,203 us in 0.9.0, and with order books 2,921, since each quote cost two buffer calls. `JsonEscaper` brought that to 1,569 (one run each, busy machine).
By itself it takes 180 to 210 us for an order book of 200 KB, and 105 us for text without quotes. A table lookup for every byte took 180 to 250 for both.
Keeping each version's escaped text was not built: it can be six times the body, and would need a budget.

HTTP/2 costs twice as much for a small hit. Its profile is flat: a channel for each stream, and two conversions of the header fields. It has no direct path.
The Java client uses HTTP/1.1. Its median was 0.38 and 0.57 ms for a small GET and snapshot, and 1.4 and 3.7 ms for large ones, against means of 0.16, 0.18, 0.40 and 1.7 ms from `h2load` (one run, busy machine).

At a round trip of 300 ms, a 200 KB value and a small one each changed 50 times a second, and two edges each got 20 GETs of either and 20 snapshots of both a second. In two runs of 12 s at `6f187ed9`, none of 2,877 reads was refused.
The slowest snapshot took 1.2 s in the first run, on cold JVMs, and 0.5 s in the second, with a p99 of 14 ms.

The pipelined mix on one core reached 85,000 and 101,000 a second in 0.9.0, with 90% to 92% hits, against 82,000 and 119,000 at 0.8.0: no gain.

## Misses, watches and a restart beside 0.6.0

Three runs of each commit alternated on an idle machine. A run had all four programs at once, on separate cores, with three rounds of each.

| Figure | 0.6.0 | `6f187ed9` |
| --- | --- | --- |
| `measure.py regional`: us a miss | 237 to 387 | 186 to 327 |
| `measure.py pages`: misses a second; ratio to nginx | 6,100 to 10,500; 0.73 to 1.17 | 7,900 to 10,900; 0.78 to 1.19 |
| `measure.py watch`: event p50; p99, ms | 5.6 to 26; 21 to 559 | 6.1 to 9.6; 24 to 292 |
| All three replicas of a shard killed and started under 1,500 reads a second: seconds until reads are served | 7.4, 6.2, 6.0 | 6.0, 5.3, 5.2 |

The watch figure was 11 to 14 ms at 0.2.0. Since then an edge also renews each watch's stamp several times a second, and the benchmark's one Python thread reads those events too. How much of the tail is that client's was not measured.

## Hits on one core beside 0.6.0

`bench serving` had been unable to start its page server, because the backend read each page's path as a stored key. These are its medians for 1 KiB in cleartext, with the first 15 s of the twelve edges that followed each run. The host withheld much CPU time in four of them.

| Run | Build | Host's wait, core-seconds | Keys a second | Pages | nginx | Reads served in the first 15 s |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.6.0 | 741 | 38,900 | | 28,900 | 17% |
| 2 | `3ba5b592` | 355 | timed out | | | 42% |
| 3 | 0.6.0 | 70 | 49,700 | | 32,500 | 61% |
| 4 | `3ba5b592` | 2 | 71,400 | 69,200 | 55,500 | 97% |
| 5 | 0.6.0 | 7 | 67,300 | | 46,600 | 76% |
| 6 | `3ba5b592` | 87 | 56,300 | 60,700 | 47,300 | 75% |

The ratio to nginx was 1.35, 1.53 and 1.45 in 0.6.0, and 1.29 and 1.19 later. So one edge of each build then took turns on one core of a busy machine, for 20 rounds of 1 s under `wrk`.
The later build's rate was 0.92 of the earlier one's (quartiles 0.85 and 0.96), and with new processes 0.97 (0.95 and 1.07). In the second pair, the kernel had 69.3% and 69.8% of the samples, so user code took no larger share.

On an idle machine, both versions then ran `bench serving` simultaneously under `taskset`, with their edges on cores 15 and 31, which they swapped for each run. Each had its own cluster and harness, because their wire versions differ, and the same `wrk`.
These are medians of 7 rounds of 1 s after 30 s of warm-up. CPU steal was 4 and 6 core-seconds in the first two runs, and below 0.5 in the others.

| Run | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| 0.6.0, hits a second | 63,313 | 67,498 | 68,048 | 66,297 | 79,404 | 83,694 |
| `c7486a1c` | 54,626 | 67,914 | 70,336 | 67,775 | 61,259 | 69,761 |
| Ratio | 0.86 | 1.01 | 1.03 | 1.02 | 0.77 | 0.83 |

The medians are equal, but the median ratio is 0.93 and the ratio of the means 0.91. One version varies by 30% between runs, so six pairs do not resolve a difference of this size.
**Hits may be up to 15% slower than in 0.6.0, and no cause was found.** Twice nginx is out of reach while the kernel takes 70% of a hit.

## Rejected in the study

| Option | Why |
| --- | --- |
| Hot values down the tree | The top 64 keys are 25% of reads, but cost every edge 1.1 MB/s. The best set saves 4% to 17% of the misses' CPU (computed). |
| A grace for superseded versions | 50 ms raises hits from 10% to 22% at 5,000 reads a second (computed), and adds 50 ms to the stale window. A grace of 30 ms caused 8,630 violations in 8 s. |
| Loops partitioned by shard | A connection reads all shards, so nearly every miss would cross threads twice. |
| io_uring, `sendmmsg` | A datagram costs 4.3 and 4.0 us, against 4.3 with `sendto`. |
