# Admitting reads

A loop now also measures the wait in its sockets, and [refuses the hits of a flood](bugs/pipelined-flood-waited-in-the-sockets.md).

## A late region multiplied its own load

**The problem.** Four edges and four to six shards shared six cores, at the reference's load for each. Warm, they served every read on 0.6 cores an edge. Cold, they refused a third of the reads for up to a minute, long after the compilers had finished.
The reference's refusals without a fault were probably the same. Counters in one edge showed the cause:

| A second | Healthy | Collapsed |
| --- | --- | --- |
| Flights routed | 800 | 12,000 to 35,000 |
| Queries repeated; forwarded by control threads | 0; 0 | up to 14,700; 6,200 |
| Fetches that the loops gave to their own control thread | 200 | 2,000 to 2,900 |
| Reads restarted after their fetch had expired | 0 | 400 to 1,300 |

A holder whose control thread answered a ping after 125 ms was suspect, although its loops answered. Every miss then passed three control threads. Each overdue flight was routed every 25 ms. A fetch that expired in a queue was repeated at a later tick, while the first was still queued.

| Step | Its own gain (one run each, busy machine) |
| --- | --- |
| A loop's answer is evidence for the failure detector; retries have a budget; `BacklogLimit` refuses a standing queue of the control thread. Measured only together | Refusals of a cold start without a warm-up: 79,400 and 86,500 before; 20,800 and 12,900 after. Under 32,000 and 64,000 reads a second it still served only 14,200 and 29,400 |
| `FetchWindow`: while fetches are overdue, reads wait at their own loop, and choose their ticks afterwards | 31,900 of 32,000, 58,100 of 64,000, and 81,100 of 120,000 (29,900 before) |
| [Tasks get as much time as I/O](bugs/http2-flood-filled-the-heap.md) | 150 HTTP/2 connections of 128 misses: 41,400 a second with a p99 of 445 ms and no refusal. Before, timeouts and then an `OutOfMemoryError` |

Those single runs overstate the gain at 32,000 and 64,000. Three alternating runs of all steps together, with the default warm-up and the other changes up to `37c6cb53`, gave:

| Load | 0.8.0 | After |
| --- | --- | --- |
| The first 15 s at 8,000 a second: refusals, of 120,000 reads | 54,700; 66,300; 40,100 | 8,900; 5,500; 3,000 |
| 32,000 offered: served a second | all | all |
| 64,000 offered | 56,800; 61,300; 46,500 | 53,700; 57,000; 63,500 |
| 120,000 offered | 51,900; 69,400; 52,900 | 83,800; 91,000; 66,700 |
| The same: p99 of the pipelined refusals, s | 3.2; 3.0; 2.4 | 2.4; 2.8; 2.9 |

With 400 ms more round trip and 3% loss on one of four shards, 99.97% of 4,000 reads a second were served, and none was `overloaded`. The other shards' p99 was 24 ms against 16 before, while the compilers were active again (one run).

**What failed.**

- A limit at the control thread alone came too late: the backlog was also in sockets and flights, and had expired by then.
- The window's first target was only twice the lease's age. A path of 400 ms that the lease did not show then looked like a queue, which was the earlier limiter's mistake. The target now also follows the fetches that start behind few others.
- The origins' inlining limits, on edges: 30,100 refusals in a cold start, against 12,900. `ZTenuringThreshold=1`: the collector's share stayed at 18%.

**Costs, and what remains.** While 32 fetches of a shard are stuck, misses that the holder could answer wait behind them. A pipelined flood of mostly hits still waits for seconds in the sockets, because hits are never refused.
In an overload, slots move between equally late edges, and the whole copy takes a quarter of the new owner's control thread.

## One rule, from the loop's own time

The limiter below took the network's delay for its own overload: when two of eight shards had a slow, lossy path, edges with idle cores refused thousands of reads. It also could not see the queue in the sockets, so at three times the peak, pipelined answers took 4 s.
With [misses on their loops](read-loops.md), `ReadAdmission` replaced it. Its only input is the duration of the loop's iterations. Waiting keys are bounded for each shard (`ShardBudget`), and so for each holder. `ReadQueue`, `ReadLimiter` and their tests are deleted.

| Choice | Why |
| --- | --- |
| Hits are never refused | That is documented. The prototype refused requests unparsed, which is cheaper: with a refusal at r times a read's cost, at most (1 - 3r) / (1 - r) of the peak is served at three times the peak. |
| The limit is at least 1,024 misses an iteration | One connection that pipelines a bulk read into a cold JVM looks like a flood. |
| A connection's share is at least 16 | An unpipelined or HTTP/2 refusal costs nearly as much as an answer. Such a flood gets timeouts, where the limiter gave `overloaded`. |
| Four long iterations start the limit | A first version counted 200 ms of long iterations, which one pause and its backlog satisfy. |

The rest of this entry describes the limiter of 0.7.0 and earlier.

## The earlier limiter

The target: overload costs only the excess reads, refusals take at most 100 ms, and hits keep a p99 of 50 ms. `candor-bench/misses/measure.py overload --rate 30000` sends an open-loop flood of unknown keys over 64 pipelined connections to an edge on one core. The figures in the table are from a machine with a load average of 50 to 90, so only their order means anything.

| Design | Result |
| --- | --- |
| Only a fixed limit of 65,536 waiting keys | On a fleet at twice its capacity, 39% of the reads were served. |
| CoDel on the queue in front of the read thread, with a limit from Little's law | That queue is rarely the bottleneck. Reads waited for owners or in HTTP loops: served and refused reads both took 0.6 to 1.7 s at the median, and hits up to 498 ms at p99. A client's connections were all held, so its hits queued behind misses. |
| A limit on the keys in progress, set by the delay of finished reads (chosen) | Medians of 50 to 400 ms, and single rounds of 1 s. |
| The same, with cheap refusals and bounded reads (below) | Refusals 25 to 65 ms at the median and 150 to 210 at p99; hits 12 to 19 ms at p99; nothing unanswered. |

## The limit

`ReadQueue` times each read from the HTTP thread back to it, and `ReadLimiter` counts windows of 100 ms in which most reads were late.

- **The majority, not the slowest.** One paused owner makes a minority late, and must not cause refusals for the other shards. A limit for each shard would have about 4 samples a window at 64 shards.
- **The round trip is subtracted,** with the lease's age as its estimate, which traces show to be too low (90 to 190 ms for 200 to 250). Otherwise a distant region would always count as overloaded.
- **A slow onset.** A takeover or a storm makes every read late for some hundred milliseconds, and those reads must be served. Waiting even 0.8 s let a flood build a 2 s backlog, so a backlog that is large and still growing starts the limit after 0.2 s.
- **The limit outlives the lateness.** CoDel leaves its dropping state at the first timely read, and a flood would then rebuild the queue. The limit ends after 1 s without a refusal.
- **Once begun, the limit follows the standing delay.** Shrinking it in every late window [kept a restarted edge refusing](bugs/restarted-edge-refuses-as-overloaded.md).
- **A high minimum.** The first version began after 0.8 s and went down to 256 keys, or to 32 when the edge's own threads were late. On a fleet at only 260 reads/s an edge, 0.6% to 1.1% of the reads then failed during a pause and a storm, with thousands refused as `overloaded`: lateness alone does not show that refusing helps. The limit now begins after 2 s, and a reserved rate passes above it. The table is from the first version.

## What a refusal costs

At 40,000 reads/s the limit alone served almost nothing. A third of the HTTP threads' time was one `send` for each 503, and a tenth its JSON. The answers to one socket read now share a flush, and the body is encoded once. A connection reads 8 KiB in each turn of its loop, down from 1 MiB. These three were measured only together.

The same run showed a defect of the [shared loop](miss-path.md): the flood's connections stayed on the read thread, whose CPU share was low only because the core was full, and leases lapsed. They now leave after 500 requests in 100 ms.

## A saturated region

These runs used one region of the reference fleet: 24 two-core edge machines, 64 shards with one replica, and 250,000 writes/s. The targets are then 99.9% served at 31,250 reads/s, and no collapse at 62,500.
Each row is one step of 14 s. Switches changed the running edges between steps, so rows of one set share their machines. Every step failed the write guard.

| Set | Reads/s | Variant | Served | Hit p99, ms | Median steal, % of a core |
| --- | --- | --- | --- | --- | --- |
| A | 31,250 | No batching, and the earlier limiter | 82% | 2,103 | 17 |
| A | 31,250 | [Batched misses](miss-path.md#sharing-packets) (16 ms), this limiter, and owners that refuse queries | 95% | 205 | 5 |
| A | 31,250 | The same with a paced event loop; again under a profiler | 97%; 92% | 105; 702 | 5; 6 |
| A | 62,500 | The same | 69%, which is 43,000 a second | 1,401 | 12 |
| B | 31,250 | `08fe119`: batched misses (24 ms), and this limiter with a fixed reserve | 81% | 1,522 | 13 |
| B | 31,250 | Connections stay on a late read thread; the same in the first step after the start | 83%; 61% | 2,386; 5,452 | 13; 19 |
| B | 31,250 | The same without batching | 60% | 2,890 | 16 |
| C | 31,250; 62,500 | Gated repeats and a flush every 10 ms inside an iteration, with tracing | 13%; 14% | 8,954; 9,028 | not sampled |

Set C also violated "one refetch" 1,968 and 940 times, because starved owners counted as gone. That flush was reverted, and [any message now shows an edge to be alive](value-log.md). No fleet run of this entry has those two fixes or the shrinking reserve.

**The roofline.** At 31,250 reads/s the median machine of set A used 140% of a core: the read thread 39, the load generator 23, the stream thread 10, the collector and the compiler 6, and about 60 outside the programs for 7,300 packets a second.
The read thread's profile is flat. Machines differ by a factor of two, and the four or five slowest had under a third of a core idle. At 62,500 the generator alone was 416 ms behind its schedule at p99, so a hit p99 of 50 ms was out of reach there.

### Repeats made slow owners slower

Counters in set B showed 2,900 to 4,200 queries a second from an edge whose reads needed about 1,950. Of all queries sent, 1,000 to 3,400 were repeats, and 200 to 2,200 were forwarded for owners whose pings were late.

An overdue query is now repeated only when its target has answered a ping that was sent after the query was due, so the ping has passed the same queue. An answer also ends the doubt about its sender. A retry budget was the alternative, but it would also limit the repeats on a lossy link.

| Delay at the owner (`SlowOwnerTest`, simulated) | Queries for 500 reads: before | after |
| --- | --- | --- |
| 100 ms | 1,000 | 500 |
| 300 ms | 3,459 | 500 |

A lost query waits up to 125 ms longer. No fleet run shows this change by itself.

### The minimum was above a starved edge's capacity

An edge with a quarter of a core finishes fewer than 1,024 keys a second, so its queue grew until every read timed out. The reserve now shrinks by a quarter for each window in which most reads waited 100 ms locally or timed out. A stalled thread gives no such feedback, so the reserve also admits at most 2 s of itself.

`candor-bench/misses/overload-region 5000 12000 24000` puts eight edges on two cores. These are three alternating runs of each build on an idle machine, with no violation in their sampled histories:

| Offered reads/s | Fixed reserve: served a second | hit p99, ms | Shrinking reserve: served a second | hit p99, ms | refusal p99, ms |
| --- | --- | --- | --- | --- | --- |
| 5,000, the first step | 2,270; 1,041; 1,844 | 6,402 to 8,077 | 621; 1,079; 744 | 1,107; 154; 280 | 1,376; 259; 1,843 |
| 12,000 | 3,471; 2,795; 2,773 | 5,693 to 8,008 | 5,430; 8,018; 9,170 | 127; 104; 57 | 138; 130; 96 |
| 24,000 | 3,360; 3,803; 2,487 | 9,150 to 9,290 | 4,378; 5,284; 2,609 | 286; 259; 2,460 | 266; 257; 2,351 |

**It serves less in the first step.** The edges had run for only 20 s, and we suppose that their compilers took the two cores. Refusing does not shorten a delay that the reads do not cause.

### Dropped

| Attempt | Result |
| --- | --- |
| An event loop that sleeps up to 2 ms between polls | The read thread used 39% and 41% of a core with it, and 40% without. At 6,250 reads/s, a step with it and batching had a recent-read p50 of 7 ms against 5 with neither. |
| Owners refuse uncached queries after 0.9 s of long batches | Such queries are about 3% of the read thread's time, and healthy edges then refused 2.5% of their reads. Not measured by itself. |
| Connections stay on a read thread that lacks a processor | 83% against 81%, within the noise. |
| 32 or 64 packets an iteration, in place of 2,048 | The queue moves into the socket, where admission cannot see it: 18% served against 56% (busy machine, one run each). |

## Not solved

- A refusal on a pipelined connection waits for the admitted reads before it, so its p99 follows theirs.
- Time in socket buffers shows only through the length of the read thread's iterations. An owner sheds its own reads, and no queries or pushes.
- In set B, 3 to 5 takeovers a second left eight edges with most of the pushes.
- A refusal still passes Netty's decoder and encoder. On the slowest machines, HTTP threads took 20% to 32% of a core at 62,500 reads/s.
