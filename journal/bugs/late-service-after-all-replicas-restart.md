# Service returns late after all replicas restart (open)

**Found by** a model's fault audit; [failover.md](../failover.md#all-replicas-lose-power) has its figures.

**How it shows.** Edges refuse a shard for more than 10 s after the start commands. No data is lost.

**Cause.** The processor time of the origins' start: the JVM, its compilers and the replay. One run each, without load, on cores of a busy 32-core virtual machine:

| replicas | cores | last client port opens | the edge serves every shard | origins' processor time | share of the cores |
| --- | --- | --- | --- | --- | --- |
| 3 | 4 | 5.5 s | 6.4 s | 21 s | 83% |
| 3 | 1 | 17.1 s | 18.1 s | 18 s | 99% |
| 9 | 4 | 16.4 s | 16.9 s | 65 s | 96% |
| 9 | 1 | 61.0 s | 69.6 s | 69 s | 99% |

**A trace under load.** Three replicas shared three cores of a busy machine with three edges and a load generator. The edge served again after 8.7 s in one run, and 17.5 s in another:

| Step | Fast run, s | Slow run, s |
| --- | --- | --- |
| The start commands, the JVMs, RocksDB and Ratis, until a majority has loaded its snapshot | 5.9 | 10.5 |
| The replay of up to 820 entries, until a majority has ended it | 1.7 | 5.8 |
| The recovery gate and the election | 0.4 | 0.8 |
| The leader's start | 0.8 | 0.3 |
| Until the edge serves | under 0.1 | under 0.1 |

The cores of the slow run were sampled for its first 14 s, and were idle for 0.2% of that time. By then each replica had used about 9 s of processor time. In the first 8 s, half of it went to the compilers and 40% to the main thread.

**No fix yet.** The delay is 6 to 8 s of processor time a replica, divided by the cores. No timeout or retry leaves them idle, so only a faster start would help. The JVM flags that were tried gain little, or cost steady-state speed. [Deferring the warm-up](../commit-cost.md#a-failover-and-a-start) saved 30% on three cores.

**Benchmark.** `MassRestartBenchmark` has two cases. One restarts nine replicas on one core, with a limit of 10 s until every shard is served. The other limits each replica of one shard to the 1.1 s of processor time that nine replicas on one core get in 10 s. They were tests that were expected to fail, and would have turned flaky as the start gets faster. Those only said that the limit was missed; the benchmark prints by how much.
