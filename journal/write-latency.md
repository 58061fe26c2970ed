# The tail of a single write

The write p99 was 50 ms or more in every run on a fleet, against a target of 25. [The manual](../docs/performance.md#fleets) has the current figures.
Unless stated otherwise, the figures here are from three cores of a busy 32-core AMD EPYC virtual machine, which the origins, one edge and the generator shared. A shard took 3,900 writes a second over TLS.

## The floor

`candor-bench/fleet/write_floor.c` has the same generator, tick, bytes and syncs, and one thread for the leader. Every second it switches between 0, 4 and 8 extra hand-offs.

| Machine | p50, ms | p99 with 0; 4; 8 hand-offs |
| --- | --- | --- |
| Three idle cores | 6.1 | 11.4; 11.4; 11.3 |
| The same, with a real-time process on each core for 30% of the time, in bursts of 4 ms | 7.9 | 27; 33; 34 |
| A fleet's origin hosts with 0.4% to 7% steal, beside the benchmark | 8.1 to 8.8 | 13.7 to 14.9 |

Where 30% of the time is taken like that, no design with a tick of 10 ms meets the target. Candor's p99 in that emulation was 41 ms, before and after the inline steps below.

## One write's path

| Step | Wake-ups in series, 0.11.0 | Now | Now, in us: p50; p99 |
| --- | --- | --- | --- |
| The generator's timer, and the HTTP loop | 2 | 2 | Up to 1,000, plus the delays |
| The tick's timer | 1 | 1 | Up to 10,000 |
| The commit thread wakes, builds and submits | 1 | 1 | 52, 218 and 216; 1,150, 1,070 and 1,290 |
| The leader's own sync, beside the next row | 1, and the disk's | The disk's | 729; 4,217 |
| An appender, a follower's receiver, its sync and the reply | 6, and the disk's | 3, and the disk's | 392 more; 3,040 |
| The commit index rises, and the entry is applied | 3 | 1 | 262; 1,130 |
| The mesh thread seals, the HTTP loop answers, the generator reads | 3 | 3 | Not traced |

A commit took 2.1 ms at the median and 7.7 at p99. It has 6.5 KB at the median and 39 KB at p99, so five packets for each follower. Eight of the 14 commits over 12 ms waited for the leader's sync, on a disk that others shared.
Segment rolls and collections were not matched with them. The leader allocates 9 KB a write.

## Changes

### A clock that lagged for ever

With origins in three regions and a round trip of 100 ms, 0.11.0 had a write p90 of 55 ms, and 0.10.0 of 18. After one shard's ticks jump, the others follow its reports, and stay one network delay behind.
A dependency that arrives by a faster path then waits, and so does every write that is pipelined behind it. Any failover causes such a jump. We attribute the one at a new cluster's start to the second epoch of 0.11.0, and did not trace it.

| Option | Result |
| --- | --- |
| Avoid the jump at the start | It leaves those of failovers |
| Add half the round trip to every report | An asymmetric cycle of shards would drive the ticks up without end |
| Share the lead over the wall clock | So would skewed wall clocks |
| Trust a dependency within a bound | A client could move the clock, and an unknown version would be accepted |
| Once its shard confirms a dependency, count it with the time since its arrival | Used at first. A client that predicts ticks could repeat its gain of half a round trip without end |
| Add half the round trip once for each epoch of the other shard; chosen | [No request has a part in it](bugs/predicted-ticks-speed-up-the-clocks.md). That page has its figures; those below are of the previous row |

| Three single copies in three regions, 500 writes a second each; one run each | p50, ms | p90 | p99 |
| --- | --- | --- | --- |
| 0.11.0, after 8 s of load | 11.8 | 50.4 | 61.4 |
| With the change, after 8 s | 9.3 | 15.9 | 35.8 |
| With the change, after 25 s | 8.0 | 12.3 | 19.5 |
| 0.10.0, after 25 s | 8.4 | 12.7 | 19.8 |

### A single copy's two syncs

The second sync of 0.11.0 raised the median on a fleet from 10 to 14 ms, but here only from 8.3 to 9.1. This machine's ext4 has no journal, and the fleet's has one, on a loop device. There, each `fsync` waited for a commit of the journal, which eight shards share.
The log is now extended with zeros, and both syncs are `fdatasync`. They stay in series, since only their order tells damage from a torn record.

| Eight writers in step on such a disk, with the variants interleaved | p50, ms | p99 | CPU, us |
| --- | --- | --- | --- |
| Append and `fsync`, as in 0.10.0 | 3.2 | 17.0 | 154 |
| Also `fsync` the bound, as in 0.11.0 | 6.0 | 33.9 | 255 |
| Extend by 1 MiB in one write; `fdatasync` both | 3.5 | 16.2 | 217 |
| The same in writes of 32 KiB | 3.3 | 17.9 | 175 |
| 256 KiB in writes of 32 KiB; chosen | 3.2 | 17.7 | 173 |

Four real shards on that disk had a median of 12.4 ms with 0.11.0, 9.6 with the third variant and 10.2 with 0.10.0. Their p99 was 33, **40** and 24, in one run each. The next fleet had medians of 10.5 and 9.9.
A full disk now takes writes until the zeros are used up, and refuses them while less than 256 KiB is free.

### Ratis's steps run inline

`InlineRaftServer` lets the thread that waits for an entry run Ratis's own steps, while Ratis's thread for that step is idle. It replaces four private fields and calls three private methods, so an upgrade of Ratis must be checked against it.
Ratis's signal to its updater could also be lost, which would cost 100 ms; `WorkerSignal` keeps it. The cache of replies, which no request uses, no longer holds each for 60 s.

| Side by side, three runs at a load of 60 to 150; the first had 16% steal | 0.11.0 | Inline |
| --- | --- | --- |
| CPU time of three replicas without the compiler, ms a second | 685, 748, 711 | 662, 705, 671 |
| Thread switches a second | 4,179, 6,132, 5,896 | 3,422, 4,907, 4,803 |
| Write p50, ms | 31.4, 15.5, 17.0 | 30.8, 14.3, 15.1 |
| Write p99 | 121, 50, 117 | 118, **57**, **139** |

**That is 3% to 6% of the CPU time and 0.6 to 1.9 ms at the median. It shows no gain at p99.** Consecutive runs had suggested 28%, but equal builds differed by as much.

## Tried, and not kept

| Change or guess | Result |
| --- | --- |
| A connection with pipelined writes is not read until 2.5 ms before the tick | 36% fewer wake-ups of the HTTP loop, but only 6 to 9 ms a second less, side by side. A late timer would make its writes miss the tick |
| The HTTP loop extrapolates the next tick, so that a late mesh thread stops no pipeline | With a shard paused for 30 ms four times a second: p99 36.3 and 36.3 ms, against 37.1 and 36.0 |
| The JVM's default inlining; the serial collector with huge pages | 11% and 16% less CPU time outside the compiler, in one run side by side. The first quadrupled the compiler's time, and the second has pauses |
| A host's p99 of 120 ms came from the hottest key's shard | Wrong: a host with more writes had 18 ms. That host had bursts of 2.5 cores that no long-lived process accounts for |
| Leaders hand over too early, at a delay of 2% | Not shown: at 1.2% the p99 was already 37 ms |
| Not built: a PUT without Netty's message objects | An estimated 5% of a replicated shard's CPU time. It needs one queue for direct and ordinary requests |

## What stands in the way

1. **Steal.** A host's p99 follows it, and so does the floor's.
2. **A handover costs its shard about 1 s of slow writes,** and the slowest takes 0.55 to 0.9 s. The successor serves after 0.2 to 0.3 s, and then parses the backlog with interpreted code, more slowly than it grows. One handover in 100 s thus sets a shard's p99.
   `admin.warm_up: 3s` did not help: 558 and 894 ms, against 577 and 740.
3. **An origin takes 0.43 to 0.48 cores with 30 regions, against a target of 0.3.** With one region it takes 0.22 to 0.29 here. With 0.11.0, a leader's mesh thread there took over half of its process, and the host sent 12,600 pushes and segments a second. A write costs the HTTP loop about 11 us, and no method stands out.

## Mutations

| Mutation | Test that failed |
| --- | --- |
| A log task runs inline after a failed one | `InlineLogQueueTest.noTaskRunsAfterAFailedOne` |
| The worker resumes during an inline task | `InlineLogQueueTest.workerWaitsForAnInlineTask` |
| The clock is corrected at every report, instead of once for each epoch | `ClockAlignerTest.predictedTicksDoNotAdvanceTheFastestClockOnAnAsymmetricRing` |
| A record's last zeros are not written beyond the file's end | `SingleCopyCrashTest.commitsThatEndInZerosAreReplayed`, once that record was the log's last |

No test fails a write exactly inside a record's last zeros, which is why those are not written over the extension.

## Independent test

A model that wrote none of these changes tried to lose an acknowledged write on real processes, and found no bug. The build also had the changes to commits, flushes and the key index in [storm-at-an-origin.md](storm-at-an-origin.md).
Four writers sent PUTs, DELETEs and batches. Every key was then read at the origin: acknowledged writes had to be present, refused ones absent, and batches whole. A power loss was a shutdown of ext4 on a loop device, and other disk faults came from a preloaded library.

| Case | Faults | Result |
| --- | --- | --- |
| A single copy, with values up to 140 KB that end in zeros | 26: kills, power losses, short writes, and stalled or failed calls on the log or its bound, also before a power loss or SIGTERM | 10,572 keys were right |
| A record's write lacks its last byte, the truncation fails, and a kill follows the 503 | 8 | The key was absent each time. **With the trailing zeros written, the refused value was served each time** |
| Three replicas, with batches of 2.8 to 7 MB | 19: the leader's disk stalls, fails or writes short; SIGTERM in a sync; kills; power losses of one or all | 3,345 keys were right. A stalled leader was replaced in 2.1 and 2.3 s |
| The same, with the leader's syncs delayed by 150 ms, so that faults can fall between a commit's fragments | 16: kills, pauses, SIGTERM and power losses | 2,137 keys were right on two leaders in turn |
| Three replicas, with batches of 150 keys | 15, in 8 of which both followers' syncs stall or fail | No probe was acknowledged during those 8. 26,065 keys were right, and 300 conditional PUTs that had to fail did |
| Directories and backups of 0.10.0 and 0.11.0, with one and three replicas | Each process is killed under load and starts as the new version; then the old backup is restored | All keys were right |
| `make audit-storms` | Its own | Both cases passed, in one run |

Most real records end in a zero byte, so the second case shows that omitting those zeros is necessary. The suite still has no test for it.
The changed cases of `SingleCopyCrashTest` and `DamagedStoreTest` are as strict as before, by reading: they cut or flip the same bytes of the same records.

A leader whose sync never returns is replaced, but had not exited 40 s after SIGTERM. Neither had one of 0.11.0.
Not tried: a disk that reorders sectors within one sync, a disk that is really full, five replicas, and a change of replicas during these faults.

## The reference, with clocks aligned once an epoch

Twelve edges and six replicated shards ran on an idle 32-core machine, with 300,000 keys, 24,000 reads a second, 25 s of warm-up and 8 s of measurement. In three alternating runs, the write p99 was 28, 20 and 23 ms for 0.10.0, and 24, 18 and 18 ms at `f47fb25a`.
With 15 s of warm-up, 0.11.0 had 68, 65 and 65 ms, beside 41, 32 and 28 for 0.10.0.
