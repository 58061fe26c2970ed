# The read limit outlasted an idle time

**Found by** a model that tested whole clusters under faults and wrote none of the code.

**Symptom.** After 10 s of a narrow link or a flood, an idle edge refused up to 75% of a burst of 400 keys, still 36 s after the heal.

**Cause.** The limit grew by one step for each window in which a read finished, and not with time.

**Fix.** It ends when a read finds the edge idle, and no window has ended for 1 s. Bursts that came more often still kept it, so it now also [grows with time](restarted-edge-refuses-as-overloaded.md).

**Tests.** `ReadQueueTest.limitEndsWithTimeAlthoughOnlyBurstsFollowTheOverload` and `limitEndsAlthoughBurstsOverlapALowLoad`.

**Cost.** An overload after an idle second has to start the limit again, which [starved edges did too late](starved-edge-limits-reads-too-late.md).

**Later.** The limiter and `ReadQueueTest` were [replaced](../read-admission.md#one-rule-from-the-loops-own-time).
