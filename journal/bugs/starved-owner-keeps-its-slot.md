# One starved owner made its region refuse reads

**Found by** a model that tested the system at its limits and wrote none of it.

**Symptom.** An owner got 30% of one core, in periods of 100 ms. The other four edges had idle cores, and refused 22% to 48% of their reads for as long as that lasted.

**Causes.** `Election` compares the round trips of reports with a margin of 250 ms, which such an owner keeps. When it did lose the slot, it answered pings without load, got the slot back after 10 s, and failed again.

**Fix.** Each holder measures its own stalls (`StallMeter`): the share of its 50 ms timers that run over 10 ms late, or find a standing queue of the loops' tasks. Followers send that share with their acknowledgements, in an ignorable field.

- An owner whose share is 40% or more, and over twice its ready standby's, yields to it. That is the planned handover, so it blocks no key and repeats no body, and the leader's election is unchanged.
- An edge that was starved reports its peak for 10 s more, and twice as long after each relapse, up to 320 s. Meanwhile it gets no slot for being preferred, and no queries as a follower.
- A former owner that was starved gets its slot back only when its successor is starved, leaves or fails.
- The probation of an owner that was deposed for another reason doubles likewise.

**What failed.** These figures are simulated, from `LoadRecoveryTest`.

| Attempt | Result |
| --- | --- |
| A starved former owner returns after a doubling probation | 8 of 60 seeds with a slow edge failed. An edge that is 15 times slower shows no stall while it is idle, and has a backlog of over 1 s right after its return. One refetch makes reads wait for the values in it. |
| The new owner announces itself to the region | 345 refusals against 457 in 30 seeds, all in the first 10 s. Not worth a message to every edge. |

Counting the readers' overdue fetches was rejected by reading: a slow path to the leader, or a starved reader, would depose a healthy owner, and an idle standby has no such count to compare.

**Tests.** `StarvedOwnerTest`, `FollowerTest.starvedFollowerGetsNoQueries`, `TakeoverTest.probationDoublesAfterARelapse`, and `LoadRecoveryTest` with a throttled or a slow edge.

**Cost.** Slots can stay with their standbys after a stall, so an edge can own twice its share, and a reader's first query takes one more hop. An owner without a ready standby cannot yield, and is left to the election.

**On real processes.** On 5 cores of a busy 32-core machine, 0.10.0 failed 13,312 reads after the first 10 s (one run). Two runs now failed none, also in the first 10 s.

## Independent test

A model that wrote none of the fix ran 4 or 5 edges at 5,000 to 10,000 reads a second, on a machine with other load. No run had a wrong answer.

| Fault | Result |
| --- | --- |
| The owner shares one core with 12 or 40 busy processes | It lost the slot. With 40, reads at other edges failed in the first second only, and with 12 none did. |
| Another edge is starved in that way, and the owner is killed or stopped | No read failed at the other edges. |
| Storms on saturated cores, two runs of each release | 28 and 26 grants, against 24 and 30 for 0.10.0. Both releases refused many reads, and which served more differed between the runs. |
| Edges and origins of 0.10.0 among new ones, with pauses, steal, a kill and a rolling upgrade | Reads failed only during a pause. Sampled bodies were repeated only after the kill. |

Not tried: a starved follower that serves a hot shard's queries.
