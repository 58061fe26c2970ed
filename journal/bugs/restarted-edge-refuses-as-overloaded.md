# A restarted edge refused reads for 15 to 20 s

**Found by** the fleet audit. A model that wrote none of the code repeated it on one machine.

**Symptom.** An edge on 2 shared cores served 6,000 reads a second when warm. After a restart it refused 22,592 of 132,001 as `overloaded`, over 18 s.

**Cause.** Its threads waited over 10 ms for processors that the compiler also used. The limiter took that for an overload, although the edge kept up. A warm-up
of 20 s only halved the refusals.

**Fix.** The limit begins only once most reads have taken a third of their timeout for 1 s, or in a flood. Three restarts then refused no read.

**Test.** `ReadQueueTest.delayThatDoesNotGrowRefusesNoReadAtAHighLoad`.

**Cost.** A mild overload is limited later, so misses can take 600 ms first.

**Open.** A limit that has begun still lasts as long as that delay. An edge without a warm-up reaches it, and refused for 19 to 26 s in the same runs.
`limitEndsAfterAnOverloadAlthoughASteadyDelayRemains` is expected to fail.
