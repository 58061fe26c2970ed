# Leaders leave machines with CPU steal

## The problem

Every run on separate machines failed the write guard. We took that for the cost of a commit, but the machines of one run differ only in their CPU steal.
These are 16 results of origin hosts, with eight single copies each, from two steady runs of [the ladder](ladder.md):

| Steal | Write p99 of that host, ms |
| --- | --- |
| 0.4% to 1.2% | 15.4, 15.6, 15.9, 16.1 |
| 2.6% to 6% | 24, 39, 1,164 (that host was also 81% busy) |
| 8.5% to 16% | 29, 31, 48, 52, 70 |
| 43% to 51% | 204, 231, 1,727, 10,002 |

A write passes about 20 wake-ups in series, 14 of them on the leader's machine, and each can meet a descheduled virtual CPU. A slow follower costs nothing, since the other one answers.
The rule for a [throttled leader](bugs/throttled-leader-kept-its-shard.md) began only at a delay of 75%.

## Decision

`StarvationDetector` has five levels below starvation, at a median delay of 2%, 4%, 8%, 16% and 32% over 11 windows of a second. They are a part of the fitness, so the handover, the choice
of the successor, the hysteresis and the backoff are the existing ones, and the probes have no new field.

| Option | Why not |
| --- | --- |
| One more threshold | A leader at 30% would keep its shard from followers at 3% and 5%. |
| The mean delay | One pause of 300 ms would exceed 2% for 11 s. So would a storm. |
| The steal counter of `/proc/stat` | It misses a quota and a crowded host, and not every hypervisor reports it. |
| Levels within one machine | The replicas' short delays then differ by chance, and would reorder the successors. Nodes on loopback use only starvation. |
| A restarted follower counts as quiet | It would take the shard from a warm leader on an equal machine. It has the worst level for 6 s. |
| The preferred replica must be as fit as the leader | Our first version. A follower's delay counts threefold, so machines that were all 1% late never spread their leaders. Both are now rated as followers for that decision. |

The 2% is a guess: we have no measurement of the delay under a known steal. Shards with PostgreSQL still move only for starvation.

## Measurement

One shard with three replicas, TLS and 3,900 writes a second on three cores of a busy machine. The first leader was stopped for 10% of the time, in exponentially distributed pauses of 10 ms.
The figures are from seconds 35 to 55 of the load, one run each.

| Build | Write p90, ms | p99 | p99.9 |
| --- | --- | --- | --- |
| 0.8.0 | 19.2 | 44.6 | 58 |
| With levels: one handover, which took 0.3 s | 15.8 | 30.3 | 91 |
| 0.8.0 without pauses | 13.8 | 20.7 | 46 |

The successor's write path was still being compiled. On a fleet the load generator shares the first leader's machine, so its own pauses stay in the measured latency.

## Leaders circled

With [thirty regions](ladder.md#thirty-regions), 64 shards had 181 handovers in nine minutes. A leader takes 0.4 of its machine's 8 cores, so a return to the preferred replica gains little.

| Cause | Change |
| --- | --- |
| A replica that had yielded for short delays counted as quiet after 30 s | It keeps its level for 10 minutes. **That was not enough**: the next fleet had 143 handovers in its first five minutes, 70 of them for the preference |
| The kept level is a leader's, but the successor compares it with its own threefold one, and so handed back after 10 s | Each replica remembers whether the preferred one lacked CPU time when it last led, and then waits 10 minutes |
| A handover for the preference went to the fittest follower, which then handed over again | It starts only if the preferred replica would be the successor |
| A new leader counted an advantage from before its election, which could be the lost leader's | The 2 s begin at the election |

`LeaderFitnessTest` covers all but the third, which we found in the fleet's logs and which has no test.
