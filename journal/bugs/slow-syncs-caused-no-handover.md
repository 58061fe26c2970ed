# Syncs of just over 2 s caused no handover

**Found by** a model that tested the storage fixes and wrote none of them.

**Symptom.** A leader whose syncs took 2.19 s kept its shard.

**Cause.** The 2 s began only once the disk counted as blocked, after 200 ms.

**Fix.** They count from the start of the wait.

**Test.** `LeaderFitnessTest`

**Cost.** None.
