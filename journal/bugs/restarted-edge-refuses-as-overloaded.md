# A restarted edge refused reads for 15 to 20 s

**Found by** the fleet audit. A model that wrote none of the code repeated it on one machine.

**Symptom.** An edge on 2 shared cores served 6,000 reads a second when warm. After a restart it refused 22,592 of 132,001 as `overloaded`, over 18 s.

**Cause.** Its threads waited over 10 ms for processors that the compiler also used. The limiter took that for an overload, although the edge kept up. A warm-up
of 20 s only halved the refusals.

**Fix.** The limit begins only once most reads have taken a third of their timeout for 1 s, or in a flood. Three restarts then refused no read.

**Test.** `ReadQueueTest.delayThatDoesNotGrowRefusesNoReadAtAHighLoad`.

**Cost.** A mild overload is limited later, so misses can take 600 ms first.

## A limit that had begun did not end

**Symptom.** An edge without a warm-up reached the limit, and refused for 19 to 26 s. In a trace, one stall of 150 ms at 30,000 keys a second began it 28 s after the start.

**Cause.** A backlog of 4,096 keys counted as a flood whatever the edge's rate. The limit then shrank while most reads waited over 10 ms, although the queue emptied in most
windows, and no refusal shortens a wait for a processor.

**Fix.** The limit follows the standing delay, as CoDel does. It shrinks while seven in eight reads exceed a target of 30 ms, and otherwise grows by a quarter in each window.
A delay that remains at the lowest limit raises the target until it has passed. The limit still shrinks while most reads wait 100 ms for the edge's threads, which is the only sign of a backlog in the sockets.
A flood must grow for two windows, and hold 300 ms of work.

The first form capped the target at 240 ms. A model that checked the changed tests found that an edge with slower fills then stayed at its reserve of 1,024 keys a second.
Without the cap, it found that a slowly draining queue raised the target to the timeout. That no longer counts (`drainingQueueDoesNotRaiseTheTarget`).

An earlier fix was undone because starved edges seemed to stop shedding load. That had [another cause](starved-edge-limits-reads-too-late.md).

**Tests.** In `ReadQueueTest`: `limitEndsAfterAnOverloadAlthoughASteadyDelayRemains`, `limitEndsAfterAnOverloadAlthoughThePathIsSlowerThanItsEstimate`, `limitEndsAfterAnOverloadOfADistantShard` and `shortStallUnderASteadyDelayIsNoFlood`.
`overloadAfterASlowPathHasAShortQueueAgain` and `lastingOverloadOfASlowPathDoesNotRaiseItsLatencyToTheTimeout` bound the target.

**Cost.** A limited edge keeps a longer queue. `candor-bench/misses/measure.py overload --rate 30000` gave these medians of six rounds, on one core of a busy machine:

| | Served of about 62,000 | Miss p50, ms | Refusal p99, ms | Hit p99, ms |
| --- | --- | --- | --- | --- |
| Before | 13,900 | 40 | 108 | 47 |
| After | 24,100 | 107 | 323 | 72 |

**Later.** The limiter and `ReadQueueTest` were [replaced](../read-admission.md#one-rule-from-the-loops-own-time).
