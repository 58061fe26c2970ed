# A region that was starved as a whole recovers late (open)

**Found by** a model that compared throughput under overload before and after [the fixes of the fill path](shedding-never-ends.md). All figures are simulated, and it was not tried on real processes.

**Symptom.** Every edge of a loaded region is slowed down for 20 s. Some runs still refuse reads 10 to 16 s after that has ended.

| Slowdown | Served during it, in 15 seeds: 0.10.0; now | Refused from 10 s after it: 0.10.0; now |
| --- | --- | --- |
| 3 | 286,358; 286,182 | 2,520; 0 |
| 5 | 137,108; 140,161 | 2,000; 0 |
| 8 | 56,267; 56,835 | 3,143; 413 |
| 14 | 32,156; 29,999 | 2,405; 2,612 |

**Cause.** Not established. In one trace the slot moved three times without a cursor after the slowdown had ended, and each new owner received the copies of two or three former ones, beside the region's queued queries.
The simulator gives an edge one thread, which reads up to 2,048 messages before it polls, so it may overstate that.

**Attempt.** An owner that awaits several former owners kept its slot for 5.4 s while it still reported. In 30 seeds at a slowdown of 14, that left 2,599 late refusals of 2,686, and was dropped.

**Test.** `LoadRecoveryTest.regionServesTenSecondsAfterAllItsEdgesWereStarved` is expected to fail.
