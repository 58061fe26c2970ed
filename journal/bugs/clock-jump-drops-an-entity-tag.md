# A step of the wall clock made an edge ignore a newer entity tag

Found by a model that tested clock faults and wrote none of the code.

**Symptom.** A read waited at a lagging edge for the version in its `If-None-Match`. The edge's wall clock stepped by 20 ms, and it answered 200 with the older page.

**Cause.** The step advances the lease clock by 7 s, which ended the read's timeout at once. That counted as proof that the version does not exist, so the tag was dropped. Likewise, a stamp from just before the step counted as later than the read's arrival.

**Fix.** A timeout that spans a pause is reported as `timeout`, and not as `unknown_version`. Only a stamp after the pause covers the past of a version on an unreachable shard.
Reads of keys and watches had the same fault, and a step also ended the repeated purges after [a lost response](edge-dies-before-its-purge.md) 7 s early; an origin now adds a jump to those deadlines.

**Test.** `ClockJumpReadTest` and `PurgeServiceTest.jumpOfTheClockDoesNotEndAnIntent`.

**Cost.** A read with a tag that no origin has issued gets 503 if its edge pauses while it waits.
