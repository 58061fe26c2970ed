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

**Fix.** A flood needs a backlog of 600 ms of work. The limit shrinks only if no read was timely, most waited 100 ms locally, or nearly all waited for other nodes.
A latency that remains at the lowest limit counts as no lateness.

**Tests.** In `ReadQueueTest`: `limitEndsAfterAnOverloadAlthoughASteadyDelayRemains`, `limitEndsAfterAnOverloadAlthoughThePathIsSlowerThanItsEstimate` and `shortStallUnderASteadyDelayIsNoFlood`.

On real processes, an edge without a warm-up then refused none of 262,500 reads, at 7,500 a second. That is one run; before, it refused in one run of two, at 6,000 and not at 4,000.

**Cost.** A flood is limited later, and the limit settles at a longer queue. With 45,000 misses a second at one core, refusals took 21 to 109 ms at the median, against 7 to 224 before.
At 60,000, single rounds of both builds took seconds. The new one did so more often, and twice refused hits; the onset was then made earlier again. These runs shared their machine.
