# The read limit outlasted an idle time

**Found by** a model that tested whole clusters under faults and wrote none of the code.

**Symptom.** After 10 s of a narrow link or a flood, an idle edge refused up to 75% of a burst of 400 keys, still 36 s after the heal.

**Cause.** The limit grew by one step for each window in which a read finished, and not with time.

**Fix.** It ends after 1 s without a refusal, also if no read finishes. It grows with the elapsed time, and a window in which the edge was mostly idle is not late.

**Test.** `ReadQueueTest.limitEndsWithTimeAlthoughOnlyBurstsFollowTheOverload`.

**Cost.** None.
