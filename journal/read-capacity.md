# The reference's read capacity

**The problem.** [Twelve edges](../docs/performance.md#twelve-edges-on-one-machine) served 88% to 96% of 300,000 reads a second. Their read p99 "over 10 s" was no wait: the load generator scores each refusal as 10 s.

## A model on seven cores

One region of three edges, 100 ms from four single origins, shared seven cores with the load generator: 2 million keys, 15,600 writes and 75,000 reads a second, TLS. Each edge and each shard so had the reference's load.
Each run started a new cluster, and ran 6,000 and 25,000 reads a second first. Other jobs kept the machine's load at 35 to 60 on 32 cores, and one build's CPU time varied by 20%.

It failed like the reference, and 0.10.0 and 0.11.0 were alike: both served all reads with a p99 of 616 and 632 ms in one run each. On the reference itself, in colder runs, they served 203,000 to 276,000 and 228,000 to 243,000 a second.

**The limit was CPU time.** The cores were 94% busy. At a sampled origin the log queued at most 11 ms of segments at that load, and a log's rate was lowered only after its edge was late.

| Part, in 0.11.0 | Cores | Largest items |
| --- | --- | --- |
| An edge's two loops | 0.51 | Lookups in the cache and the logs 20%, sends 11%, checks of late fetches 8% |
| Its control thread | 0.26 | Cache insertions 14%, copies 18%, new flights 8% |
| Its collector | 0.26 | 12,000 new entries a second, of six objects each |
| Its mesh thread; compilers | 0.09; 0.04 to 0.12 | |
| An origin | 0.42 | Mostly writes; store lookups take 0.04. The delay of the links is a timer, and takes 3% of its mesh thread |
| The load generator | 1.0 to 1.2 | Its reader 0.7, half of it in system calls and TLS; its compilers 0.1 |

**The roofline** is 15 to 22 us for a saturated regional miss in C, with TLS. An edge here took 47 us a read, and now takes 39, with the stream, pushes and copies.

## Changes

| Change | Its own gain |
| --- | --- |
| An owner does not cache what it fetches for a loop | Insertions fell from 16,000 to 10,000 a second, and the collector from 0.19-0.22 to 0.16-0.22 cores: within the noise by itself |
| A holder serves a key's first read from its log, and a follower appends a first answer there. The second read enters the heap (`RepeatFilter`) | With the former, a fifth of the entries. The collector takes 0.03 to 0.07 cores |
| A loop repeats one query for 16 answers | A late loop repeated up to 8,400 queries a second, because hits overtake the queries that wait for the leader. Now mostly under 1,000. Its CPU time was not measured by itself |
| A candidate that owns slots serves a slot's queries only from 40,000 reads a second | Switched in one cluster: the control thread took 0.43 to 0.57 of an origin's CPU time, against 0.55 to 0.63. A late follower had passed up to 6,400 queries a second through two control threads |

Three alternating runs of the model, all with the load generator of 0.11.0. The new build is `ce801f8d`, which also has other changes of this release.

| At 75,000 reads a second | 0.10.0 | Now |
| --- | --- | --- |
| Served | 89.9%, 96.1%, 93.8% | 100%, 100%, 100% |
| Read p50, ms | 379, 201, 324 | 70, 7, 5 |
| Read p99, ms | refusals | 802, 247, 182 |
| Cores an edge; of these, the collector | 1.19, 1.20, 1.21; 0.19 to 0.23 | 1.05, 0.97, 0.97; 0.03 to 0.07 |
| Entries an edge | 238,000 to 313,000 | 43,000 to 59,000 in the first run |

**The model is still at its limit.** Two earlier first steps with these changes served 98.5% and 95.5%, and two of the three runs of the last experiment below failed too.
On the reference, three runs of `f89b1500` on an idle machine served 98.5%, 100% and 100% of 300,000 reads a second in a first step, and 100% in a second. The steps that served all had a p99 of 158 to 168 ms. All failed the write guard, at every read rate, from [a lag of the shards' clocks](write-latency.md).
Those steps followed one of 100,000 reads a second. At `ea75db0e`, [alternating with 0.10.0](../docs/performance.md#twelve-edges-on-one-machine), 300,000 came directly after the storms, and had a p99 of 203 to 540 ms.

**A mistake.** The first commit called a confirmed version of a log a miss, because only the cache was compared. `RejoinedReadTest` found it.

## What failed

These were switched in a running cluster, every 3 s unless stated.

| Attempt | Result |
| --- | --- |
| Polling every 2 ms, not 1 | The loops took 12% less at 2,000 reads a second an edge, and 8% less at 25,000. That is 3% to 7% of an edge, for about 2 ms of median latency |
| The control thread polls in batches | Nothing at either load |
| The load generator polls in batches | Nothing in whole steps; 15% of its reader when switched, which is 1.5% of the cores |
| A starved owner does not yield its slots (whole runs) | Served 93.8%, 100% and 90.7%. Slots do pile up, once all four at one edge, but that is not what fails a run |

## What stands in the way

**0.3 cores at 2,000 reads a second.** An edge takes 0.51 to 0.6, as before: its loops 0.29, the control thread 0.10, the mesh thread 0.07 and the compilers 0.04. The loops wake 2,060 times a second, once for each read, and a wake-up costs 140 to 155 us with its cold caches.
Sleeps, polls and socket calls are 45% of that, and no Java method has 2%. The other threads alone take 0.23, so the target needs fewer threads and fewer polls together. One loop for a light load would need connections that move between loops.

**400,000 reads a second.** At 300,000 the reference has 16% of its cores idle. The loops take 9.1 cores, the control threads 3.4, the origins 7 and the load generator 4.1.
In the model, 100,000 reads a second, which corresponds to 400,000, were 98.8% served in one run of a warm cluster. The loops' profile is flat, and its largest items are cache misses of the processor in hash lookups.

## Beyond the capacity

At 200,000 and 250,000 reads a second the model served 58,000 and 73,000, which is 60% to 75% of its peak, and refusals took 2 s at the median. The load generator's backlog then took two of the seven cores, and each loop had a fifth of one.
With [a core of its own](bugs/pipelined-flood-waited-in-the-sockets.md), an edge keeps most of its rate and refuses within 0.4 s.

## The reference at 0.6.0 and 0.10.0

These were three alternating runs, with the flags of the manual.
`--edge-heap 2GiB` starts an edge with a heap of 1 GiB, where 0.6.0 used 128 MiB. CPU steal was 14, 2 and 9 core-seconds in the 190 to 200 s runs of 0.6.0, and 2 to 4 in the others.

| Figure | 0.6.0 | `9bc373df` | Target |
| --- | --- | --- | --- |
| 24,000 reads/s: runs that pass every guard | 3 | 3 | 3 |
| The same: excess p99, ms | 25, 10, 10 | 9.0, 9.8, 9.7 | 10 |
| The same: cores an edge | 0.79, 0.67, 0.70 | **0.63, 0.61, 0.61** | 0.3 |
| The same: read p50, ms | 1.9, 1.7, 1.7 | 2.6, 2.6, 2.6 | |
| Storms of 281,000 keys: runs that pass every guard | 0 | **2** | 3 |
| The same: reads served | 99.4%\*, 99.8%\*, 100% | 100%, 100%, 100% | 99.9% |
| The same: the slowest storm is acknowledged, ms | 1,036, 991, 990 | 940, 930, 924 | 1,000 |
| The same: excess p99, ms | 102, 92, 95 | 45, 37, **91** | 50 |
| The same: write p99; read p99, ms | 93, 79, 85; 1,268, 631, 625 | 28, 26, 30; 154, 153, 155 | 100; none |
| 100,000 reads/s: runs that pass every guard | 2 | 3 | 3 |
| The same: read p50; p99, ms | 55\*, 33, 34; 751\*, 237, 244 | 3.9, 4.8, 4.0; 157, 164, 157 | p99 200 |
| 300,000 reads/s: served | 68%\*, 78%\*, 77%\* | **88%\*, 93%\*, 96%\*** | 99.9% at 400,000 |
| The same: write p99, ms | 40, 37, 35 | 80, 60, 40 | |

\* The run violated convergence. No other promise was violated.

The speeds of a run that failed a guard are only indicative. The third storm run of `9bc373df` failed the guard for probes with a failed measurement, as did all three of 0.6.0, which also failed that for a storm's batches.
At 300,000 reads/s, every run of both versions failed the guards for writes, probes and served reads.
