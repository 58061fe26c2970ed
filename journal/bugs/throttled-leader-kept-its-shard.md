# A throttled leader kept its shard

**Found by** a model that tested the system under load and wrote none of it.

**Symptom.** A leader ran for 2 ms of each 100, as under a CPU quota, beside two healthy followers. It kept the shard, and a quarter of the reads failed.

**Cause.** It still answered a probe every 100 ms, so nobody elected another. Its disk was not blocked and every region reached it, so its `LeaderFitness` equalled theirs.

**Fix.** A thread sleeps for 10 ms at a time, and `StarvationDetector` computes the share of each second that it woke late. Starvation lowers the fitness by half a region,
so the existing rule hands over after 2 s, and never to a follower that fewer regions reach.

| Option | Why not |
| --- | --- |
| Commit latency, or the age of queued requests | A follower has no such figure, so a leader cannot tell whether it would do better. Storms raise both. |
| The cgroup's throttling counters | They miss steal time and a crowded host. |
| The supervisor's own 50 ms wait | It would be half late at a quota of 2% and of 40% alike. |
| One threshold for all roles | Replicas near it would swap on noise. A leader is starved above 75%, and a follower above 25%. |
| No memory of a handover | If all replicas have one quota that only a leader's work exceeds, each follower looks healthy, and the leadership moves every few seconds. A replica that has handed over counts as starved for 30 s, doubling to 10 minutes. |

The last two rows are mutations that fail `LeaderFitnessTest`; the first three were not built. 75% is a guess, meant to spare a leader whose storm or large PostgreSQL transaction exceeds a quota of one core.

**Test.** `HandoverIT.throttledLeaderHandsOver`, `LeaderFitnessTest`.

**Measured,** in one run with 3,000 reads and 800 writes a second on four busy cores. At 2 ms in 100, the leader decided after about 4 s, and needed 1.7 s more to hand over.
The last read failed at 5.2 s. With all three replicas at 10 ms in 100 for 30 s, the leadership did not move.

**Cost.** 100 wake-ups a second on each replica, and about 145 lines added and 20 removed. A leader that is stopped for less than 75% of the time, or in slices under 40 ms, keeps its shard.

## A single pause demoted a follower

`leaderHandsOverToTheFollowerThatWasNotRestarted` failed in 1 of 60 runs on a busy machine. One late window marked the warm follower as starved, while the restarted one had no complete window and so counted as fit.
The leader then chose the cold JVM. A follower now needs two late windows in a row. The thread that measures moved from the replica to the origin, since replicas in one test JVM would measure the test machine.
