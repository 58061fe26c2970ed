# A restarted edge refused reads for 15 to 20 s

**Found by** the fleet audit. A model that wrote none of the code repeated it on one machine.

**Symptom.** An edge on 2 shared cores served 6,000 reads a second when warm. After a restart it refused 22,592 of 132,001 as `overloaded`, over 18 s.

**Cause.** Its threads waited over 10 ms for processors that the compiler also used. The limiter took that for an overload, although the edge kept up. A warm-up
of 20 s only halved the refusals.

**Fix.** The limit begins only once most reads have taken a third of their timeout for 1 s, or in a flood. Three restarts then refused no read.

**Test.** `ReadQueueTest.delayThatDoesNotGrowRefusesNoReadAtAHighLoad`.

**Cost.** A mild overload is limited later, so misses can take 600 ms first.

## A limit that has begun does not end (open)

**Symptom.** An edge without a warm-up reached the limit, and refused for 19 to 26 s. In a trace, one stall of 150 ms at 30,000 keys a second began it 28 s after the start.

**Cause.** A backlog of 4,096 keys counted as a flood whatever the edge's rate. The limit then shrank while most reads waited over 10 ms, although the queue emptied in most
windows, and no refusal shortens a wait for a processor.

**Tried and undone.** A flood needed a backlog of 600 ms of work, the limit shrank only if no read was timely, and a latency that remained at the lowest limit did not count.
An edge without a warm-up then refused nothing, in two runs. But a model that tested the change found that starved edges no longer shed load: with four edges on one core,
tens of thousands of reads went unanswered for 10 s, against almost none before. An earlier onset did not cure that. The limiter cannot see the backlog in the sockets,
and a steady local delay is its only sign of one.

**Tests.** In `ReadQueueTest`, expected to fail: `limitEndsAfterAnOverloadAlthoughASteadyDelayRemains`, `limitEndsAfterAnOverloadAlthoughThePathIsSlowerThanItsEstimate` and `shortStallUnderASteadyDelayIsNoFlood`.
