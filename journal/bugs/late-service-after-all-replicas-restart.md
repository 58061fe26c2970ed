# Service returns late after all replicas restart (open)

**Found by** a model's fault audit; [failover.md](../failover.md#all-replicas-lose-power) has its figures.

**How it shows.** Edges refuse a shard for more than 10 s after the start commands. No data is lost.

**Cause.** The processor time of the origins' start: the JVM, its compilers and the replay. Without load, three replicas on four cores served again after 4.0 to 4.1 s in three runs.
In the last, 3 s passed before the leader's ports opened, and the election took 0.35 s. Nine replicas on one core needed 59 s, in one run.

**No fix yet.** No timeout or retry accounts for the delay, so only a faster start would help. The JVM flags that were tried gain little, or cost steady-state speed.

**Test.** `MassRestartIT`, which is expected to fail.
