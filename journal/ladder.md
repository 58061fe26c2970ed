# Runs on separate machines

## One region, with frames

One 32-core machine cannot hold 64 shards at 250,000 writes a second beside 1,333 edges, and its loopback makes packets nearly free. At 0.7.0, 336 edges on 7 hosts [collapsed](time-breakdown.md).
Since then, pings have a budget, datagrams need no handshake, and the stream is one frame a tick. **Does a whole region now work across hosts, and if not, what is its largest size?**
The smallest fleet that answers this is the same as before: 7 hosts of 191 edges, 8 origin hosts and a collector, with 8 cores each.

### The answer: no, but six times the size works

The machines were shared, on three sites with round trips of 27, 70 and 93 ms, 1% loss and MTU 1,500. The 64 shards were single copies. The load was 250,000 writes and 1,340 reads a second, plus the probes.
Two fleets took 64 core-hours. The one-machine region of 1,333 edges under load had not been run first, and the rehearsals had at most 128 edges. No run passed the write guard. Every violation that was found was a refusal.

| Commit | Edges a host; in all | Start | Under load |
| --- | --- | --- | --- |
| `811a431b` with `9a1033be` | 191; 1,337 | 57 to 82 s | Refused nearly all, and stayed saturated 25 s after the load. No report |
| The same | 72; 504 | 39 to 61 s, while the origins restarted | 99.6% and 100% served in two steady runs, and 100% in two storms |
| `26d6b75c` | 191; 1,337 | 56 to 102 s | Refused nearly all after the preload, with no report. It recovered within 30 s, and then served 57%, 67% and 34% at 60,000, 125,000 and 250,000 writes a second |
| The same | 96; 672 | 55 to 74 s, while the origins restarted | 91% and 100% in two steady runs; 90% in storms; 98.5% in churn; 94% and 98.3% with 5% paused and killed |

On the second fleet, one edge host and two origin hosts lost about half of their CPU time to other tenants. So its runs do not show whether 672 edges fit, or whether the later commit is better or worse.

### Where the time goes, at 504 edges

Steady figures are from the second run. Times are in ms. The clock error was under 3 ms on symmetric links in the first run. The shares are from `/proc/stat` and cover each whole run.

| Phase | Limit, and how it is counted | 50% done | 90% done | Last | Share of the machines' time | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- |
| Start, until an edge serves | 14,400: 72 edges at 5 a second | 17,039 | 42,598 | 60,686 | Not measured | Not traced; the origins were still starting |
| Invalidation, median write | 30: the mean one-way delay of the two sites of origins | 31 | 36 | 43 | Edge hosts: 27% to 37% user, 12% to 15% kernel, 1% to 6% steal, 45% to 59% idle until the next tick | Edges of three hosts; not traced |
| Invalidation, p99 write | 46.5: the one-way delay of the farther site | 66 | 70 | 75 | The same | The same |
| Invalidation in a storm, p99 write | 46.5 | 457 | 606 | 905 | Edge hosts: 52% to 61% user, 20% to 25% kernel, 11% to 26% idle, over storms and pauses | More work than cores, on all hosts |
| Storm of 3 million keys, until an origin host has acknowledged all | 900: the time over which the keys are offered | 913 | 1,187 | 1,192 | Origin hosts: 35% to 56% user, 16% to 22% kernel, 3% to 4% disk, 1% to 34% steal | The slower machines: the last three hosts were among the four with the least idle time |

| Request | Limit | Median | p99 |
| --- | --- | --- | --- |
| Write | Half a tick and a sync: 6 | 12 | 73, with up to 34% steal on origin hosts |
| Hit | No network | 0.5 | 4.6 |
| Read of a key that the region read recently | One round trip in the site: 2 | 3.5 | 106: fewer values are pushed, so more reads cross to the origin |
| Other miss, less its round trip to the origin | 2 | 5.4 | 34 |

An edge takes 4.2% of a core, against 19% at 0.7.0 and a floor of 1.1%. The storm's window is far from its limit: at 84 edges and 0.7.0 it was 189 ms, with six times the CPU time for each edge.

### What stands in the way

The machines were busy, so each edge must get less to do. 191 edges have 4.2% of a core each, including the tunnel, the collector and the load generator.

1. **Idle cost.** Without any load, 191 edges took 2.2 to 3.4 cores: 1.8 to 2.7 in the mesh threads, 0.4 in the read threads and 0.3 in the garbage collector. It was 4 to 5 before pushes had a minimum interval.
2. **Reads and probes, more than the stream.** A quarter of the writes saturated the hosts as the full rate did. They then moved 10,000 to 17,000 packets a second each way, against 2,000 idle, and connections rose from 4,500 to over 9,000 a host.
   That load includes the benchmark's 50 probes at every edge. Which messages these are was not counted. Count them by type on one machine first.
3. **Catching up costs more than keeping up.** In the first collapse, scans of the frame log were 27% to 44% of the mesh threads' time. Those are gone, and the region now recovers. In the second, `Relay.flush` was 29% and applying 12%, and half of the read threads' time applied deltas that the mesh threads had queued.
4. **Storms.** A storm costs an edge 130 to 270 ms where the target is 20, and the preload is a storm of 20 s.
5. **One slow host.** At 672 edges, the slowest edges of most runs were on the host with the most steal.

**Wrong guess.** We expected the tunnel to saturate at 10,000 packets a second. On these machines it moved 17,000 each way on about one core in all, and CPU time ran out first.

## One region, on shared threads

Since then, the edges of a process share their threads, a frame is relayed as a whole, most misses skip the control thread, and the preload precedes the edges.
**Do 191 edges now fit a host, and if not, which threads and packets fill it?** One machine cannot show the cost of packets between hosts. The fleet is the same.

| Commit; JVMs a host; heap of each | Start | Steady: served | Steady: excess p99, ms | Other |
| --- | --- | --- | --- | --- |
| `614a9a32`; 2; grows from 1 GiB | 18 s at the median edge, 53 at the last | 20%, 85% | Not measurable | Storms 6%. One host had 65% steal |
| `46114881`; 1; grows from 1 GiB to 8 | 13 s, 24 s | 31%, 84% | Not measurable | Storms 16% |
| `46114881`; 1; 18 GiB, touched at the start | 72 s, mostly for that | 100%, 100%, 100%, 100% | 120, 245, 434, 192 | Storms 59%, with a window p99 of 2.1 s. Churn 100%. One host paused 96.8%; killed 99.6% |

The fleet took 56 core-hours. No run gave a wrong answer, and every run failed the write guard.

**The collapse was memory, not the protocol.** These virtual machines get a page from their host when it is first touched, at about 400 MB a second. A packed process grew its heap by gigabytes when the writes began,
its mesh threads stalled for over 2 s while a third of the cores were idle, and the late edges then did the dearer work of catching up. With the heap touched at the start, the same commit served every read at 1.4% of a core an edge.
We had looked for the cause in packets and profiles, which show neither page faults of the host nor their wait. Touching the origin hosts' free memory in advance did not lower their steal or their write p99.

**The step has not passed yet.** One steady run of four met the excess of 150 ms. In the other three, the last edges were on a host with 19% to 30% steal. A storm still outlasts the lease.
**Do the storm's cheaper frames pass, on hosts that are selected for low steal?** The fleet is the same, with five spare hosts that are destroyed after a 15 s measurement.

| Commit; hosts; edges a host | Steady: served | Steady: excess p99, ms | Highest steal of an edge host | Storms: served |
| --- | --- | --- | --- | --- |
| `a7aae265`; 7; 191 | 97.3%, 99.3% | 2,925, 1,819 | 39%, 38% | 45% |
| `a7aae265`; 14; 96 | 100%, 100% | 219, 300 | 41%, 49% | 97.3% |

No. That fleet took 34 core-hours. The selection failed: a host with 1% steal in the measurement had 39% three minutes later. At 96 edges a host, the median edge had an excess of 12 ms, and only the hosts with steal were late, although they were 30% idle.
So each wake-up waits for the hypervisor, and the delay follows the number of hops. The tree inside a host now has two hops in place of four, and jitter no longer raises the push interval to 100 ms. **Does that pass?** The fleet is the first one again.

| `1cfa3a46`: hosts; edges a host | Steady: served | Steady: excess p99, ms | Highest steal of an edge host | Storms: served; window p99 |
| --- | --- | --- | --- | --- |
| 7; 191 | 100% in four runs | 361 (the first, without spot reads), 71, 143, 193 | 15% and 25% in the last two | 85%, 88%; 2.1 s |
| 21; 64 | 100% in two runs | 180 (the first, without spot reads), 148 | 50%, 46% | 100%; 776 ms |

The run with 71 ms passed every guard; the others failed the write guard. That fleet took 43 core-hours.
**At 191 edges a host the step fails:** storms fill the cores without any steal, and the refusals violate convergence. **At 64 a host it passes, narrowly:** no violation, every read served, and 148 ms in the one steady run that used the whole method.
The climb continues at that density, which allows 13,440 edges on the largest fleet.

### Where the time goes, at 1,337 edges

From the run with 71 ms, and the storms after it. Times are in ms, with a clock error of 1.3 ms on symmetric links. The shares are from `/proc/stat`.

| Phase | Limit, and how it is counted | 50% done | 90% done | Last | Share of the machines' time | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- |
| Start, until an edge serves | 50,000: 16 GiB touched at 400 MB a second, then 191 edges at 20 a second | 76,022 | 87,622 | 94,437 | Not measured | The last edges that each host starts |
| Invalidation, median write | 30: the mean one-way delay of the two sites of origins | 59 | 68 | 76 | Edge hosts: about 25% user, 12% to 16% kernel, up to 14% steal, and 46% to over 60% idle until the next push | Pushes inside a host are 38 ms apart |
| Invalidation, p99 write | 46.5: the one-way delay of the farther site | 92 | 101 | 116 | The same | The hosts with the most steal |
| Storm, until an origin has acknowledged all | 900: the time over which the keys are offered | 913 | 916 | 937 | Origin hosts: 34% to 49% user, 16% to 21% kernel, 3% to 4% disk, 24% to 45% idle | No tail |
| Storm, until an edge has applied all | 946: that, plus the delay | 1,140 | 1,805 | 2,783 | Edge hosts: 50% to 58% user, 21% to 28% kernel, under 4% steal, 13% to 27% idle between storms | More work than cores: 5 MB pass through TLS to each edge, 1 GB for a host |

| Request | Limit | Median | p99 |
| --- | --- | --- | --- |
| Write | Half a tick and a sync: 6 | 10 | 21 |
| Hit | No network | 1.1 | 13 |
| Read of a key that the region read recently | One round trip in the site: 2 | 5.6 | 112: the value was not pushed |
| Other miss, less its round trip to the origin | 2 | 8.3 | 47 |

In a storm the machines are busy, so each edge must get less to do. Half of the mesh threads' time applies rows, and 14% tests IDs against the cache's filter.

## Thirty regions

**Do 64 shards of three replicas feed 30 regions, in a storm, after the loss of an origin host and through a partition?** One machine cannot run 192 replicas at this load, or show the packets that each region costs an origin host.
The fleet has 45 origin hosts on three sites, a collector, and one host of four edges for each region, on eight sites.

**Not at `1cfa3a46`.** That fleet took 154 core-hours. No run gave a wrong answer, and at least 99.99% of the reads were served without a fault. But each run had a few reads that timed out, which violates convergence.
The steady excess p99 was 259 and 162 ms. After the loss of an origin host, writes resumed in 2.5 to 4.8 s, and the last edge had a new value after 8.9 s.

- **Handovers.** Leaders changed 181 times in nine minutes, because they [leave machines with steal](leader-placement.md) and return. All 11 refusals that the first three runs printed, in three groups, began within about half a second of a handover. With one handover every 3 s, that may be chance.
- **A lost origin host** took far longer than on one machine, where writes resumed in 859 ms. It was not traced. A first attempt does not count, because the cut came after the benchmark's window.
- **The partition** lasted 55 s. The one of 20 minutes was not run, since the step had failed.

An origin took 0.39 to 0.40 cores, and an edge 0.33: four edges hold all 64 shards. The step with eight full regions was not started.

### After the fixes to handovers

Since then, a snapshot whose tick has left the new leader's history restarts, leaders hand over less often for CPU time, and fitness is current after an election.
Each cause was reproduced on one machine. **Are those the causes of the timeouts and of the slow failover on separate machines, and which hosts set the tail of the excess?** The fleet is the same.

**They were, and steady load now passes, but the step as a whole does not.** Each plan had a run with a few refusals, and each time for another cause. The fleet took 471 core-hours, 220 of them for the partition.
No run gave a wrong answer, and every run failed the write guard. These are all the runs, in their order. Times are p99 in ms.

| Commit | Run | Refused, of the reads | Violations | Window | Excess | Write | Highest steal |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `f0234739` | Steady, the first load | 2 of 299,780 | 1 | 443 | 315 | 308 | 63% |
| | Steady | 0 of 450,162 | 0 | 208 | 120 | 2% failed | 62% |
| | Storms | 0 of 359,798 | 0 | 383 | 255 | 242 | 58% |
| | Steady | 0 of 448,887 | 0 | 157 | 105 | 45 | 53% |
| | Steady | 0 of 449,706 | 0 | 183 | 75 | 44 | 54% |
| | An origin host lost | 0 | 0 | 177 | 76 | 56 | 40% |
| | A region cut off for 20 minutes | 51 of 18.3 million, elsewhere | 1 | 295 | 244 | 65 | 37% |
| `e9823507` | Steady, the first load | 12 of 301,098 | 6 | 409 | 350 | 1.2% failed | 68% |
| | Steady | 0 of 448,654 | 0 | 239 | 213 | 72 | 69% |
| | Storms | 62 of 360,043 | 18 | 583 | 545 | 1.7% failed | 63% |
| The same, with two edge hosts replaced | Steady | 0 of 300,027 | 0 | 249 | 151 | 488 | 52% |
| | Steady | 0 of 449,731 | 0 | 153 | 62 | 50 | 19% |
| | Storms | 10 of 358,801, and 291 polls | 4 | 405 | 304 | 245 | 22% |

| Refusals | Cause | State |
| --- | --- | --- |
| At `f0234739` | Handovers. In the partition's first ten minutes, one of 95 refused 49 reads: its successor was cold, on a host that had about 60% steal in earlier runs. Leaders also circled every 10 s | `e9823507` repeats unacknowledged values before a handover, and stops the circling. None of its 60 handovers under load refused a read, which is too few to show a fix of one in 95 |
| 12 and 62 | Each on one of two edge hosts with 62% to 69% steal. Those two were also the last for 493 of 500 writes of the steady run | We replaced them, and ran the plan once more |
| 10, in a storm | One region with 19% steal answered `overloaded` for 1.1 s, on at least three shards, because their leaders reported a queue of over 450 ms in its value logs | Open. Our guess is that the storm's own packet loss drops a nearly idle log to its delivered rate, from which one 50 KB value is too much. We did not record the rates |

The failed writes of the table were those of load generators on hosts with over 59% steal. The step with eight full regions was not started, since this one had violations.

### After the fixes to the value logs

On one machine, an owner's own long steps lowered its logs' rates, and caused the same `overloaded` ([storm lookups](storm-lookups.md)). That is fixed, and a storm now pushes fewer values.
**Do the storms now pass in all 30 regions?** The fleet is the same, and runs the short plan once.

**Yes.** At `fca5fb0d`, none of 1.1 million reads was refused, and the steady excess p99 was 109 and 102 ms, although one edge host had 60% steal. [The manual](../docs/performance.md#fleets) has the figures.
This was the fourth run of the plan on this layout that day, and one clean run does not prove the cause. The partition and the lost host were not repeated.

## One region, with merged storms

Since the run with 1,337 edges, gateways merge a storm's rows for hosts with many edges, and an edge decodes and filters them in fewer instructions. One machine cannot show what a host's packets add.
**Do 191 edges on a host now serve through a storm, and if not, do 96?** The fleet is that of the first step, and grows to 14 edge hosts only for the second question.

**No, and yes.** At `861b96fb`, 191 edges served 90% in storms, against 85% and 88% before, on hosts that were 67% to 87% busy. With 96, every read was served, and the steady excess p99 was 59 and 74 ms. The fleet took 28 core-hours.
Both failed the write guard, and the denser region's storms also that for checks of records (2.9%). Times are in ms.

| | One region | The same, denser |
| --- | --- | --- |
| Result | Passes | **Fails** |
| Edges; on each host | 1,344; 96 | 1,337; 191 |
| Origin hosts; replicas; sites | 8; 1; 3 | 8; 1; 3 |
| Reads a second | 1,340 | 1,340 |
| Commit | `861b96fb` | `861b96fb` |
| Steady: reads served | 100%, 100% | 100%, 100% |
| Stale window p99 | 100, 114 | 339, 204 |
| Excess p99 | 59, 74 | **293, 169** |
| The same for each write and edge | 36, 34 | **101, 72** |
| Write p99 | **716, 197** | **1,730, 68** |
| Share of a core for an edge | 2.1% | 1.5% |
| Storms: reads served | 100% | **90%** |
| The same without the probes' reads | 100% | 97.7% |
| Stale window p99 | 584 | **3,012** |
| Acknowledged: median origin host; last | 929; **1,526** | 918; **2,679** |
| Violations of convergence | 0 | **156** |
| Highest CPU steal | 36% | 51% |
| Clock error on symmetric links, second steady run | 2.5 | 2.0 |

## Eight full regions

**Does anything grow with the number of regions of that size?** Neither one machine nor the two earlier fleets has large regions beside each other.
The fleet of thirty regions grows to 14 hosts of 96 edges on each of the eight sites, which are 10,752 edges on 158 machines.

**The cost does not grow, but the tail does, and the step fails.** At `fca5fb0d`, an edge took 2.2% of a core, against 2.1% in one region, and an origin 0.36 cores. [The manual](../docs/performance.md#fleets) has the figures.
The six runs gave no wrong answer. This step and the run before it took 336 core-hours. The full size was not started, since this step failed; at 96 edges a host it also needs 466 machines, where 256 were available.

### Where the time goes, at 10,752 edges

This is the largest size that the ladder reached: 27% of the edges and of the reads, with all the shards and writes. Steady figures are from the second run. Times are in ms. The shares are the hosts' means from `/proc/stat`, while probes were written.

| Phase | Limit, and how it is counted | 50% done | 90% done | Last | Share of the machines' time | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- |
| Start, until an edge serves | 31,600: 10 GiB touched at 400 MB a second, then 96 edges at 20 a second | 42,828 | 51,806 | 57,967 | Not measured | The last edges of a host with 55% steal |
| Invalidation, median write | About 108: the one-way delay from an origin site to its farthest site is 88 to 128 | 81 | 129 | 289 | Edge hosts: 19% user, 12% kernel (mostly sending), no disk, 13% steal, 55% idle until the next push | Slower machines: three hosts with 52% to 59% steal were last for 345 of 500 writes |
| Invalidation, p99 write | 128 | 104 | 164 | 774 | The same | The same |
| Storm, until an origin host has acknowledged all | 900: the time over which the keys are offered | 934 | 1,192 | 2,482 | Origin hosts: 28% user, 21% kernel, 3% disk, 14% steal, 35% idle between storms | Not traced; one of the last three had 60% steal |
| Storm, until an edge has applied all | 1,028: that, plus the delay | 2,185 | 2,574 | 4,772 | Edge hosts: 34% user, 18% kernel, 13% steal, 35% idle between storms | Every edge waits for the last origin. The last three hosts had 48% to 55% steal |

| Request | Limit | Median | p99 |
| --- | --- | --- | --- |
| Write | Half a tick and a sync: 6 | 15 | 69 |
| Hit | No network | 1.0 | 21 |
| Read of a key that the region read recently | One round trip in the site: 2 | 12 | 245: the value was not pushed |
| Other miss, less its round trip to the origin | 2 | 9.3 | 90 |

| An edge host's steal | Hosts in the steady run | Median of their p99 excess for each write and edge | Hosts in the storms | The same |
| --- | --- | --- | --- | --- |
| Under 3% | 37 | 34 | 24 | 284 |
| 3% to 15% | 40 | 40 | 51 | 217 |
| 15% to 30% | 18 | 39 | 22 | 237 |
| Over 30% | 17 | 127 | 15 | 758 |

### What stands in the way

1. **The tail, in steady load.** Nine edges in ten have a write within about 1.3 times the limit. The rest are on hosts that get half of their CPU time, and an edge's work cannot move to another host. Only cheaper edges or dedicated cores help.
2. **Relays on those hosts, in storms.** Some hosts without steal had a p99 above 1 s, most of them in the two regions with the worst hosts. We suspect that they wait below a slow root, since a parent gets 4 s in a storm. That was not traced.
3. **A storm's cost.** An edge needs [about 17 ms](storm-at-an-edge.md#a-packed-process) with a small cache, and an origin six times its target for each key.
4. **Killed processes.** No ordinary read failed, but 4,948 of the probes' reads did. We did not find out at which edges.

## Twelve edges on one machine, beside 0.6.0

12 edges and 6 shards of 3 replicas share 32 cores, with TLS, a round trip of 100 ms and 23,400 writes a second. The runs alternated, with one load generator.
The host withheld CPU time unevenly: 28, 1,176 and 899 core-seconds in the runs of `d1d01d8`, and 1,730, 449 and 431 in those of `d4221e00`, of about 6,500 each. The results follow that more than the commit, so **no gain is shown here.**

| Three runs each | `d1d01d8` | `d4221e00` | Target |
| --- | --- | --- | --- |
| 24,000 reads/s: excess p99, ms | 26, 14, 52 | 26, 12, 34 | 10 |
| The same: cores an edge | 0.80, 0.77, 0.74 | 0.80, 0.66, 0.77 | 0.3 |
| The same: cores an origin | 0.38, 0.42, 0.39 | 0.42, 0.35, 0.41 | 0.3 |
| The same: read p50, ms | 1.8, 3.7, 2.2 | 6.9, 4.4, 7.5 | |
| Storms of 281,000 keys: worst acknowledgement, ms | 1,071, 1,890, 1,674 | 1,915, 1,206, 933 | 1,000 |
| The same: reads served | 99.3%, 87%, 82% | 99.1%, 99.9%, 100% | 99.9% |
| 100,000 reads/s: served | 99.0%, 36%, 76% | 37%, 100%, 99.6% | 99.9% |
| 300,000 reads/s: served | 70%, 44%, 50% | 46%, 44%, 58% | 99.9% at 400,000 |
| Steps that passed every guard, of 12 | 1 | 0 | 12 |
| Steps with refusals that violate convergence, of 12 | 10 | 9 | 0 |

No other promise was violated. The median read is slower, which fits batched polling. An edge's CPU time hardly fell, although a read's did in isolation ([read loops](read-loops.md)). That gap has not been profiled.

## One region and four replicated shards, profiled

A storm fills the hosts at both ends, and 0.11.0 changed the fill path's controllers and the write path without a timing. **Where does a storm's CPU time go on separate machines, at an edge host and at a replicated origin host, and do cheaper storms then pass at 191 edges a host?**
One machine shows neither the packets' cost nor the hypervisor's. Two small fleets run side by side: the region of the first step, and three origin hosts with four shards of three replicas, which feed 30 regions of two edges. The latter have the load of three of Rosk's 45 origin hosts.

**They pass.** The four fleets took 167 core-hours. No run gave a wrong answer. These are all the runs of the region before the [alternating ones](../docs/performance.md#one-region-and-four-replicated-shards). Only the first two shared their machines, and all but the second had a profiler on one or two edge hosts. Times are p99 in ms.

| Commit | Steady: served | Excess | Write | Storms: served | Window | Highest steal of a host |
| --- | --- | --- | --- | --- | --- | --- |
| 0.11.0 | 85%, 99.9% | Not measurable, 593 | 77, 71 | 55% | 3,253 | 40% |
| 0.10.0 | 100%, 100%, with 132 violations in the first | 646, 553 | 48, 58 | 48% | 3,622 | 24% |
| `bd2de2ba`: [filters](storm-filters.md) in storms | 99.3%, 100% | 1,168, 692 | 118, 72 | 99.9% | 1,040 | 33% |
| `0d8f2e1d`: also in the steady stream | 100%, 100% | 60, 62 | 35, 26 | 100% | 119 | 9% |

In the profile of 0.11.0, no method had over 4% of an edge host's time. The cost was spread over each row's decoding, logs and copies, TLS and the collector, and steady load already took half of the cores. Only sending a leaf less could remove it.

The runs also showed two regressions of 0.11.0 in [write latency](write-latency.md), a [port collision](bugs/outgoing-connection-takes-a-reserved-port.md), a [slow host's start](bugs/slow-host-ended-a-fleets-start.md), and [snapshots that time out](bugs/overtaken-pushes.md) behind a detour.
That detour existed because only the links to the origins' site had a delay, so the stale windows of the 30 small regions are too short, and are not published.

**What went wrong in the method.** Two attempts at the replicated fleet lost their storms: a host of one core never started, and an edge that outlived its run correctly made the next run's empty origins refuse. The last storm of 0.10.0 was lost because we ended its edge hosts too early.

### Where the time goes, at 1,337 edges with filters

From the second run of `ca206fc6`, which passed every guard. Times are in ms, with a clock error of 1.5 ms on symmetric links. The shares are from `/proc/stat`, while probes were written.

| Phase | Limit, and how it is counted | 50% done | 90% done | Last | Share of the machines' time | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- |
| Start, until an edge serves | 9,600: 191 edges at 20 a second, without touching 16 GiB | 36,045 | 41,091 | 45,253 | Not measured | The last edges that each host starts. A machine's first start takes 70 to 95 s, mostly to touch the heap |
| Invalidation, median write | 30: the mean one-way delay of the two sites of origins | 56 | 64 | 73 | Edge hosts: 21% to 33% user, 9% to 14% kernel, no disk, under 5% steal, 52% to 69% idle until the next push | Pushes inside a host are 38 ms apart |
| Invalidation, p99 write | 46.5: the one-way delay of the farther site | 91 | 100 | 111 | The same | The same |
| Storm, until an origin host has acknowledged all | 900: the time over which the keys are offered | 913 | 941 | 956 | Origin hosts: 44% to 55% user, 18% to 21% kernel, 4% to 6% disk, under 2% steal, 20% to 32% idle | The busiest host |
| Storm, until an edge has applied all | 946: that, plus the delay | 1,012 | 1,039 | 1,101 | Edge hosts: 24% to 42% user, 13% to 23% kernel, under 4% steal, 31% to 61% idle | The busiest host |

| Request, in steady load | Limit | Median | p99 |
| --- | --- | --- | --- |
| Write | Half a tick and a sync: 6 | 9.5 | 18 |
| Hit | No network | 1.1 | 5.9 |
| Read of a key that the region read recently | One round trip in the site: 2 | 11 | 131: the value was not pushed |
| Other miss, less its round trip to the origin | 2 | 6.7 | 33 |

A storm is now within 1.2 times its limit, on hosts with little steal. **What stands in the way:**

1. **An origin host that loses CPU time.** With 32% steal on one host, the last acknowledgement took 2.2 s. A key still [costs 26 us](storm-at-an-origin.md).
2. **A paused host.** The others' polled edges timed out on two to five shards for 5.4 s. That fits the wait for a paused owner's versions, but was not reproduced.
3. **Edges with large, busy caches get no filter.** These edges had one read a second each.

## The full-size plan, rehearsed

The full size costs 34 core-hours a minute, so its commands must work at the first attempt. **Does `candor-bench/fleet/full-size` run its whole plan unattended: at the real density in one region, and on the real number of machines?**
The region ran all six steps unattended, in 6 minutes after a start of 95 s. Its edge hosts touched their heaps while the origins started and preloaded.
The second part was not run: 256 machines of one core would have used the rest of the budget, and such machines had twice failed to start in time. The collector has run with 158 machines.
At these durations, the full size needs about 11 minutes with the machines' own start, or 375 core-hours.
