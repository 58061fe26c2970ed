# Garbage collector, warm-up and start time

Unless stated otherwise, figures come from one otherwise idle 32-core AMD EPYC virtual machine, with
all nodes and the load generator on it. The options ran in turn, three times; cells list runs 1, 2 and 3.

## The collector

A pause of an origin or a relay delays every edge below it, so pauses go straight into the stale window.

```sh
CANDOR_JAVA_OPTS="$OPTION -Xlog:safepoint:file=sp%p" candor cluster up --data-dir d --secure --round-trip 100ms
candor bench --data-dir d --keys 500000 --writes 30000 --warm-up 13s --duration 14s
```

| | G1 | G1, 10 ms goal | ZGC | Shenandoah, generational |
| --- | --- | --- | --- | --- |
| excess p99, ms | 113\*, 23.1, 18.2 | 192\*, 16.9, 18.1 | 133\*, 11.2, 17.3 | 254\*, 147\*, 28.0 |
| hit p99, ms | 3,090, 6.5, 6.5 | 1,635, 7.4, 6.5 | 2,826, 4.8, 3.7 | 1,970, 839, 21.4 |
| cores per edge | 1.58, 1.18, 1.17 | 1.57, 1.23, 1.20 | 1.54, 1.29, 1.21 | 1.80, 1.72, 1.56 |
| cores per origin | 1.08, 1.15, 1.13 | 1.04, 1.18, 1.14 | 1.15, 1.28, 1.21 | 1.22, 1.25, 1.20 |
| longest safepoint, ms | 171, 63, 105 | 67, 55, 63 | 21, 18, 18 | 26, 18, 14 |
| safepoints over 10 ms, 13 nodes | 188, 210, 207 | 513, 397, 373 | 10, 7, 5 | 4, 5, 3 |
| resident MiB per node | 412, 396, 384 | 575, 519, 522 | 1,057, 1,177, 1,215 | 910, 905, 889 |
| `cluster up`, s | 5.9, 4.8, 4.5 | 5.1, 4.7, 4.5 | 7.2, 6.2, 5.9 | 5.7, 5.2, 5.0 |

\* The write latency guard failed. In run 1 the virtual CPUs waited 347 s for their host, against 32 s and 4 s later.
Safepoints include the start and the preload.

**The first default was G1 with a 10 ms goal**, which [the fleet overturned](#the-collector-on-a-fleet). The goal cuts the worst pause from 171 ms to 67 ms, well clear of
the 200 ms election timeout, for about 3% more CPU. Its effect on the excess is within the noise.

ZGC has the best tail, and is the right override where memory and cores are spare. It is not the default
because its gain in excess p99 was 1 to 6 ms, while it used 2.3 times the memory, has no compressed
references, which enlarges every cache entry, and cannot use the AOT cache. Shenandoah cost edges 30 to 45% more CPU.

Not measured: heaps above 4 GiB, where ZGC should gain more, and single-core hosts.

## The collector on a fleet

On 24 edges with 2 cores each (16 shards, 62,500 writes/s, 260 reads/s an edge), the excess p50 was 15 ms but its p90 45 and its p99 74,
where a program that only forwards had a p99 of 4.3. G1's pauses took 1.7% of an edge's time. The last of 24 edges is then often in one.

One run gave each of eight option sets to three edges, on different sites. Cells list the three machines, whose speeds differ threefold,
over 40 s. "Touched" is `-Xms1500m -XX:+AlwaysPreTouch -XX:+UseTransparentHugePages`.

| options | pauses | median pause, ms | excess p99 of that edge, ms | hit p99 at 1,300 reads/s, ms |
| --- | --- | --- | --- | --- |
| G1, 10 ms goal | 24, 23, 24 | 41, 32, 21 | 33, 33, 22 | 167, 404, 58 |
| G1, touched | 11, 11, 10 | 32, 20, 26 | 20, 17, 34 | 71, 25, 653 |
| the same, tenuring threshold 1 | 11, 10, 11 | 34, 22, 28 | 17, 17, 34 | 452, 30, 62 |
| the same, threshold 0, 32 MiB young | 14, 20, 23 | 6, 24, 29 | 15, 18, 29 | 12, 44, 1,790 |
| the same, threshold 1, 16 MiB young | 44, 33, 44 | 10, 15, 25 | 34, 24, 36 | 18, 98, 3,981 |
| ZGC | 0, 5, 5 | under 0.5 | 21, 35, 26 | 45, 29, 114 |
| ZGC, touched | 5, 5, 5 | under 0.3 | 21, 22, 21 | 280, 63, 140 |
| Shenandoah, generational, touched | 4, 4, 4 | under 2 | 17, 32, 44 | 1,707, 4,338, 922 |

The guess that a small young generation gives short pauses was wrong: most of a pause is a fixed cost, so their sum grew.
ZGC without a touched heap stalled threads for 200 to 400 ms outside safepoints while its heap grew, because the first access to a page
is expensive in these virtual machines. Origins had the same write p99 under G1 and ZGC (16 to 22 ms).

The load generator was a second cause. Its serial collector paused once in 40 s for 30 to 140 ms on every machine, and a late poll counts as a stale edge.
It also opened TLS connections whenever an edge was slow.

**The default is ZGC with a touched initial heap**, and `HeapSizer` keeps the soft limit at twice the data in use, so that garbage does not
make the heap grow. With that, and ZGC and open connections in the generator, the next run had an excess p50 of 16, p90 21 and p99 39 ms, and a hit p99 of 5 ms (before: 28).
That run also had a day's other changes to the value log, so the collector's own share is the table above.
The costs: no compressed references, no method profiles in the AOT cache, and up to a fifth of a core in overload.

## The AOT cache

`candor aot-cache` records the classes that a scratch cluster and the everyday commands load (JEP 483).

| | without | with |
| --- | --- | --- |
| `cluster up`, 13 processes, 32 cores, s | 3.8, 3.7, 3.7 | 3.5, 3.1, 3.2 |
| the same on 2 cores, s | 15.2, 18.4, 15.9 | 12.2, 12.8, 12.2 |
| first read of a new cluster, ms | 187, 170, 152 | 170, 127, 122 |
| `candor get`, ms | 1,443, 1,126, 1,014 | 1,213, 853, 833 |

It saves 15 to 25% and takes about 12 s to create, so `make build` creates it. It holds no compiled code, and does not replace a warm-up.

## Warm-up

`RollingRestartIT` passed at 200 operations a second in plaintext. With TLS, two regions 100 ms apart and
1,500 to 5,000 operations a second, ready edges failed reads. No promise was violated. There were three causes.

1. **A drain left TLS connections half open.** The node sent `close_notify` but no FIN, and the load generator ignored
   `Connection: close`. Its next requests hung until the 5 s drain timeout. Both are fixed.
2. **The test stopped its first edge before its own client had connected**, which failed about 150 reads in every run.
   It now waits until every edge has answered reads.
3. **A new JVM owns keys as soon as it joins**, while it still interprets its code. On an overloaded machine its
   neighbors refused reads for 2 to 3 s. On the idle one, reads failed at the neighbor that was stopped next.

`admin.warm_up` runs writes, reads and snapshots against an origin and two edges inside the process, before the real node starts.

| 9 nodes, 5,000 operations a second | no warm-up | 3 s |
| --- | --- | --- |
| failed reads on ready edges, without cause 2 | 0, 48, 21 | 0, 0, 0 |
| reads on ready edges | about 238,000 | about 376,000 |
| whole test, s | 63, 62, 65 | 94, 92, 99 |

At first it was off by default. A second look at the failures found that it had been hiding a bug, and found two more causes.

4. **A drain discarded pipelined requests.** Misses that waited for the cold owner filled the client's 64 connections, so it
   pipelined. The neighbor that was stopped next marked its first response `Connection: close`, and dropped the requests behind it,
   which had been sent while it was ready (16 of 338,496 reads). A drain now first serves on, for up to 2.5 s, while any request is queued behind another.
5. **On two cores the test's client was 2.5 s behind its schedule** at the first SIGTERM, and 48 reads that it never sent
   counted as failures. The test now waits until its client has caught up. Every read still counts.
6. **A leader handed over to the replica that had just restarted**, which needed 1.3 s to serve, so leases lapsed (85 refusals).
   It now prefers the current follower that has run longest. This change was not measured by itself.

Fixing cause 4 alone was not enough: on an overloaded machine, neighbors still refused hundreds of reads that waited 1.8 s for a cold owner.
So an edge with certificates warms up by default. It does so before it listens, which leaves the time from listening to serving
unaffected. Origins do not, because that would prolong the outage of a single copy, and neither does a local cluster that starts as a whole.

With these defaults, the run above failed 0, 26 and 393 of about 575,000 reads, on 32 cores shared at a load average of 77 to 108.
The 393 were refused during a leader's handover of 1.1 s. A handover has to finish within the 900 ms lease, and on a starved machine it does not always.

At a load average of 33 to 53, three further runs failed none of 374,612, 338,933 and 317,224 reads.

The default test still failed twice on two cores that other work shared. Once, 55 reads were refused in the cluster's first 2 s, before any restart.
The other time, the handover's election returned the departing leader, which does not try again, and the remaining replicas
needed 8 s to elect another. The cause of that delay is unknown.

An edge now also owns keys only once it holds its leases: see [joins.md](joins.md).

## Default heaps

`cluster up` first gave each process an equal share of half the memory: 13 heaps of 4.8 GiB on a 125 GiB machine, so that two
clusters could claim all of it. An idle node needs 115 to 140 MiB, and one under the load above about 520 MiB. Edges now get at most
1 GiB and origins 4 GiB, and tests 512 MiB.

## The first minute

3 edges and 3 replicas on 6 cores, TLS, 4,000 writes and 3,900 reads a second, ZGC. The first measurement starts 5 s after the preload.
Cells are two runs; warm, every variant had an excess p99 of 11 to 12 ms and 0.29 to 0.42 cores an edge.

| Variant | Excess p99 from ready, ms | Read p99, ms | C2 seconds of an edge | Kept |
| --- | --- | --- | --- | --- |
| No warm-up | 28, unmeasured | 122, 10,000 | 13.6, 14.0 | |
| A warm-up of 5 s on every node | 13.5, 15.6 | 18, 28 | 12.5, 12.9, its own included | On edges, for 3 s. With it on replicas too, the cluster was ready after 26 s instead of 9 |
| `FreqInlineSize=100`, `InlineSmallCode=1000` | 12, 62 | 20, 972 | 5.9, 6.4 | Yes. Its effect on the hit rate of one core was not measured |
| Compiler threads at nice 19 | 27, 37 | 90, 309 | 12.2, 12.0 | No |

The warm-up now has two shards, dependencies, deletes and batches. JDK 25 stores no method profiles in a cache for ZGC, which cannot link
classes ahead of time: the training recorded 9,776 methods, and the cache held none. So `node.aot` holds only classes. It is now a CDS archive, which [also holds lambdas](failover.md#a-first-election-generated-200-classes).

## Processes of many edges

Each figure is from one run unless stated, and all but those of the 32-core machine are from four cores of a busy one.

**The priority was the first cause of the collapse under load.** Processes of 32 edges or more ran at nice +15, so that their compiler would not starve among 2,700 threads.
Once the edges shared a few threads, it was they that starved: when the load began, the compilers of every JVM and the load generator each outweighed an edge's thread 28 to 1.
With 128 edges beside their origins and workers, 81% of the first 15 s of reads were served, and client handshakes timed out after 10 s. At one priority, 100% were, with an excess p99 of 262 ms. `ThreadPriority` is gone.

**Each JVM pays for its own compilation.** 1,337 edges in seven network namespaces on 32 idle cores, with 4 shards and 15,600 writes a second, at `9e6a8fe5`. The load began when the last edge served, and was measured from 10 s later.

| Edges a JVM | Start, s: `aa7be73c`; `9e6a8fe5` | Served | Cores an edge | C2, cores in the first 20 s |
| --- | --- | --- | --- | --- |
| 48 | 54; 33 | 84% | 0.019 | 6.1 |
| 96 | 27; 23 | 95% | 0.015 | 4.0 |
| 191 | 22; 18 | 100% | 0.0086 | 0.6 |

The first row also had the most waiting for the host's processors, 13 to 17 s against 2 or less.

| Option | Result | Kept |
| --- | --- | --- |
| G1 | 168 edges started in 26 s against 28. The full stream cost 4.0% of a core an edge against 3.7%, with pauses of 20 to 40 ms twice a second | No |
| G1 with an AOT cache that holds linked classes and profiles | 29 s, and the same 23 s of compilation: profiles start the compiler sooner, but do not spare its work | No |
| A touched heap of 64 MiB an edge, in place of 1 GiB in all | The full stream cost 2.6% against 2.9%. On a fleet, a heap of 8 GiB for 191 edges had stalled on allocation | Yes, in `fleet up`, whose limit is now 16 GiB |
| Huge pages | Not tried: ZGC's heap is shared memory, for which these machines disable them | |

The start of a process is no bottleneck: its main thread used 1 s of the 15 s in which it started 84 edges, and waited for their threads for the rest.
