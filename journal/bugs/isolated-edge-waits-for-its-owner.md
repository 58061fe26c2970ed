# An edge that reaches no peer waited 3 s for an owner that it hears

**Found by** `OutageReadTest`, when an unrelated change shifted its timing. With other seeds, 0.10.0 fails the same case in 9 of 12.

**Symptom.** An edge could receive from its region, but not send to it. 10 s into that fault, its first read of one shard timed out, although it reached the leader.

**Cause.** A suspected owner that still sends gets 3 s to acknowledge a ping, or 1 s if it has been suspected for 3 s. An isolated edge suspects every member, but recorded a time only for the neighbors that it probes itself.

**Fix.** The time since the last neighbor exceeded its timeout counts for every member. **Cost:** none known; such an edge already counted as split, only later.

**Test.** `OutageReadTest.isolatedEdgeGivesUpOnAnOwnerThatItHears`. The outbound cut now passes for all 8 edges in 12 seeds.
