# Lookups in a storm's deltas

**The problem.** An edge tests each fill against the deltas since the fill's tick. `a7aae265` kept a storm's key sets only as bytes, to spare the collector on packed hosts ([tick-cost.md](tick-cost.md)), and parsed a set for each use.
A holder tests every pushed or copied value, and in a storm those are many deltas behind the stream. Parsing took a third of its control thread, which delayed the values further, so each had more deltas to pass. The reference's storms refused 8 to 4,837 reads a run.

| Option | Verdict |
| --- | --- |
| Parse each set when it arrives, as before `a7aae265` | Eight retained objects a row at every edge |
| The same, only for shards whose slot the edge holds | A second rule, and other edges would still parse for each fill |
| Retain the parsed set in the frame | The relay's log shares the frame with another thread, and would hold heap that it has not counted |
| Parse a set at its first lookup, and retain it with its receipt (chosen) | An edge without lookups retains nothing more |

Rows beyond a gap were decoded for each lookup too, also small ones, and now follow the same rule. Not clearing a reused chunk's parsed sets is a wrong answer, and fails `RecentDeltasTest.reusedChunkAnswersFromItsNewKeySet`.

## The other refusals of the reference

We suspected a second regression after `99084402`. Temporary counters in every node recorded each refusal's cause, the control threads' steps, the logs' queues and the takeovers, ten times a second.

**We found no second regression.** In three alternating runs, `99084402` refused 254, 3,284 and 127 reads in storms, and the build with the fix above 622, 0 and 0. The host withheld 400 to 530 core-seconds from the first four of those, and about 100 from the last two, so this shows no gain either.
All six violated convergence in the steady step, and never in its measured part.

| Refusals | Cause | Change |
| --- | --- | --- |
| The first seconds of the steady step's warm-up | The compiler threads of 30 new JVMs are busy for 20 s in each second, and tasks wait up to 4.7 s for a control thread. Convergence counts from 10 s after the first read | None. `cluster up` also skips the edges' default warm-up, whose effect here was not measured |
| `overloaded`, for up to 4 s after the control threads had recovered | `RateController` took the owner's long steps for a queue on the path. It subtracted only the round trip of the last ping, and an edge pings only peers that it waits for. The log then had a queue of up to 1 s | A report that leaves late counts as local delay too |
| Timeouts 1 to 2 s into a storm | A storm of the most-read keys spends the whole push budget, and each push is also copied twice. One step of a control thread took up to 0.6 s, its reports stopped, and the 18 slots had up to 15 takeovers | In a tick with over 256 candidates, an occasional key costs four times its size |

Two thirds of a long step were spent waiting for a processor, although the machine used only 24 to 27 of its 32 cores over a second.
The threshold and the factor are first guesses, and no other values were run on the reference. `push: always` is exempt. Reading fewer packets in a step was not tried, because it [failed before](read-admission.md#dropped).

## Measured

Three alternating runs of the reference's steady and storm steps on 32 idle cores, both builds with the counters. The host withheld 18 core-seconds from the first run before, and at most 4 from the others.
The two changes ran only together. The counters attribute the second and third rows to the rate, and the storm's pushes to their cost.

| Figure | `dcd363c8` | With both changes |
| --- | --- | --- |
| Steady: runs that pass every guard | 2 | 3 |
| Its decreases of a log's rate | 181, 139, 101 | 46, 20, 29 |
| Its fetches that were refused for a log's queue | 2,865, 2,113, 5,594 | 0, 0, 0 |
| Its last refusal, s after the first read | 12, 8, 7 | 7, 6, 6 |
| All its refusals, in the warm-up | 49,500, 24,000, 9,700 | 42,000, 15,100, 29,300 |
| Storms: refusals | 5, 0, 0 | 0, 0, 0 |
| Pushes in the 4 s around a storm, thousands | 406 to 453 | 317 to 364 |
| Requests to leaders in those 4 s, thousands | 36 to 44 | 43 to 47 |
| Longest wait for a control thread, ms: first storm | 618, 465, 348 | 484, 382, 326 |
| The same, second and third storm | 122 to 416 | under 80 |
| Excess p99, ms | 197, 83, 82 | 110, 70, 85 |
| Write p99, ms | 93, 52, 59 | 44, 34, 29 |
| Read p99, ms | 609, 219, 209 | 191, 157, 155 |
| The slowest storm's acknowledgement, ms | 1,026, 936, 940 | 951, 935, 922 |
| Runs that fail the guard for storm batches | 3 | 0 |

**The excess misses its target of 50 ms, and the cold start refuses as many reads as before.** Only a process's first storm still stalls its control thread. The compilers are then three times as busy, so its code is probably not yet compiled.
In a profile of a smaller cluster, lookups were still a fifth of a control thread that had fallen behind, since each passes every later delta.

All twelve storm runs failed the guard for probes with a failed measurement. In smaller clusters on busy cores, nearly all such polls had waited over 50 ms in the load generator. Whether for its one polling thread or for a connection was not traced.
