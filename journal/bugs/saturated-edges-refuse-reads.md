# Saturated edges refuse reads (open)

**Found by** the project's fleet runs and large simulations: see [cursors](../cursors.md), [the fleet](../fleet.md) and [read admission](../read-admission.md).

**Symptom.** Connected edges without spare CPU time refused reads in storms, after heals and after a leader's loss. Heavy overload lapsed leases and delayed hits.

## On one machine

The runs used four cores, TLS, two regions of two edges 100 ms apart, 400,000 keys, and 3,000 writes and 4,000 reads a second. One region's two edges shared one core, of which they used
about 70%, and a busy process took the rest. Each case ran once, after a control without its fault that served every read. That is far below the fleet's size, so none counts as fixed.

| Fleet symptom | Fault here | Result |
| --- | --- | --- |
| Refusals over 10 s after a leader's loss | The leader is killed, and another paused | Not reproduced: 0 of 5,939 cases. 728 reads were refused sooner |
| A connected region refuses during another's heal | A partition of 15 s, and a storm of 150,000 keys at the heal | Not reproduced: 0 of 9,979 cases |
| Healed edges refuse after 10 s | A partition of 50 s, not 20 minutes, with uniform writes | Not reproduced: 0 of 50,825 cases |
| Storms cause refusals | Three storms of 150,000 keys | Not reproduced: 59,835 of 59,835 served |
| Overload delays hits and lapses leases | 14,000 reads a second | All served |
| The same | 60,000 pipelined misses a second at one core | **Reproduced**: in some rounds refusals took seconds, with either version of the limiter |

In the last case the backlog waits in the sockets, where the limiter cannot see it. But the limit is on and refuses 99%, and refusing alone takes the core, so no limit can help. No hit was refused.
At half that rate, refusals took about 50 ms. Timing each read from its arrival would start the limit sooner, but also for a healthy client that pipelines a bulk read, which TCP now only slows down.
It was not built. `ReadQueueTest.backlogBeforeAdmissionStartsTheLimit` is expected to fail.

## On saturated edges

The same cluster got 8,000 reads a second on five cores, once for each case. The two edges then used about 90% of their core. In some cases two busy processes shared it.

| Fault | Busy processes | Control | Result |
| --- | --- | --- | --- |
| Three storms of 300,000 keys | 0; 2 | All served | **Reproduced**: 29% and 30% refused |
| Another region's partition of 15 s, and a storm at the heal | 0 | All served | Not reproduced: none refused |
| The same | 2 | All served | **Reproduced**: none refused during the partition, and 23,120 in the rest of the run |
| A partition of 90 s, with uniform writes | 2 | 7% refused | Not reproduced: 0 of 54,844 cases |
| The leader is killed, and another paused | 2 | 35% refused | No result: the load generator was 3 s late |

In the first storms the core was 100% busy, 96% of the refusals were `overloaded` and the rest timeouts, and none was for a lapsed lease. That fits a lack of CPU time for the misses that a storm causes.
No other cause was found, and nothing was changed. No history has a violation of safety.

`WriteStormReadTest.starvedEdgesServeDuringAStorm` is expected to fail. Its simulated edges are 20 times slower than the default, and serve 39% of their reads in a storm.
Two controls serve every read, without the storm and without the slowdown. The simulator has no limiter and one thread an edge, so its refusals are lapses and timeouts.

## A leader's loss beside an edge with CPU steal

One edge had two cores of its own, and the fleet's 260 reads a second. Four other cores ran three edges, two shards of three replicas, and the load generator with 1,000 writes a second.
The cluster was warm, with TLS and a round trip of 100 ms. `SIGSTOP` took 56% of the edge's time, in pauses of exponential length. One leader was killed, and 30 s later one was paused. Each case ran once.

| Mean pause | Control without a leader's loss | Violations of convergence |
| --- | --- | --- |
| None | All 72,813 reads served | 0 of 26,063 cases |
| 30 ms | All 72,354 served | 0 of 28,243 |
| 300 ms | All 72,565 served | 0 of 25,558 |

**Not reproduced.** The fleet's edges also followed 64 shards with 250,000 writes a second, which six cores cannot generate.

## Lapses in a simulated region of 1,333 edges

`candor simulate overlay --regions 1 --edges-per-region 1333 --scenario pauses --slow-levels 2 --seconds 2` repeats them, and takes 12 minutes.
In a trace, the reserves subscribed to the origins 140 ms after the pause. Those of one stripe had their last shard only after about 750 ms, so every lease lapsed together, for about 100 ms.

The simulation pauses the relays 4 s after the last edge starts. A reserve opens its sessions to the origins one each 100 ms, so with 64 shards some still need a handshake, of two round trips.
With the same seed and the pause 4 s later, the highest lease age was 563 ms instead of 973; both runs had a lighter stream during the start. Only a fault in the seconds after the first
reserves change is affected, and only in its first second, which no promise covers. Nothing was changed.

## The 63 violations of integrity

One fleet run's history was not kept, so 58 of its 63 violations can never be traced. The cause of the five listed is certain in kind: a worker preloaded during the run, and a preload's
writes are in no history, so each read of one is a violation. That was the run's only known unrecorded writer, and the next run of the same build had none.
`CollectorTest.runWaitsForAStragglerThatPreloads` covers the benchmark's fix. The runs above kept their histories, and have no violation of integrity.
The other unexplained runs left no logs.

**Later.** The limiter and `ReadQueueTest` were [replaced](../read-admission.md#one-rule-from-the-loops-own-time). The new rule sees the backlog in the sockets (`ReadAdmissionTest`). The refusals in storms remain open.
