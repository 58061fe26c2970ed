# Steps of a wall clock added up to a long suspend

**Found by** a model that tested [the recovery after a long suspend](rollback-without-a-witness.md) and wrote none of it.

**How it showed.** With one of three replicas down, another's wall clock stepped by +40 s, -40 s and +40 s. The shard stopped until the third replica returned, although the clock had never gained a minute.

**Cause.** The check summed all forward steps since the start, and ignored backward ones.

**Fix.** It measures the gain from the lowest difference between the two clocks. The same steps now stop nothing.

**Test.** `LongSuspendTest.stepsThatCancelEachOtherNeedNoThirdReplica` failed before.

**Cost.** None measured. A real gain of a minute beside a missing replica still stops the shard, since a restore looks the same.
