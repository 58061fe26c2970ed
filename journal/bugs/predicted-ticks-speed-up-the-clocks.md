# Predicted ticks speed up the clocks on asymmetric links

**Found by** a model that tested how a confirmed dependency moves a shard's clock, and wrote none of it.

**How it showed.** Three shards had 100 ms of delay in one direction of a ring, and none in the other. A writer named ticks in `Candor-After` that were 80 ms ahead of the last version. The ticks gained 1,664 ms on real time in 8 s.
With real versions they gained at most 1 ms there, and at most 3 ms in 10 s between two local shards, also with pauses of 0.3 s. Predicted ticks gained nothing between those two.

**Cause.** `DependencyChecker` added up to half the round trip to the reported tick. If the query was slower than the report, that passes the other shard's clock. The next shard of the ring then does the same.

**Effect.** It needs the write token and an invented version. A range in `Candor-Ticks` ends earlier, so a write can get `write_expired`. Idempotency keys also expire by the monotonic clock. No wrong answer was seen.

**What cannot be told apart.** A tick that is sealed during a slow query, with a fast report, gives the same messages at the same times as a sealed tick with a fast query and a slow report. Only the second may move the clock. So no rule that takes the client's tick is safe.

**Fix.** A dependency no longer adds anything to a reported tick. When a leader first sees an epoch of another shard, `ClockAligner` measures eight round trips to it. At the next position report it moves the clock to the least delayed report plus half the shortest round trip, at most 250 ms.
It does so once for each epoch, and a new leader once for each other shard. No request starts or enters a measurement. The messages are the existing ones.

| Three single copies on four busy cores of an AMD EPYC virtual machine | 0.11.0 | Before the fix | After |
| --- | --- | --- | --- |
| Gain in 8 s of predicted ticks on the ring above, ms | Not run | 1,665 | 1 |
| Write p90 in three runs side by side, ms | 52.6, 52.3, 52.3 | 15.4, 18.4, 13.6 | 13.4, 17.2, 13.7 |
| Write p99 | 57, 61, 57 | 24, 26, 17 | 20, **36**, 18 |

For the latencies, the origins were 100 ms of round trip apart, and one had restarted with a jump of its ticks. Each of 200 writes went to the next shard, and depended on the one before.
The edge must be distant too: one that is near all origins relays their ticks, and hides the lag. 1,000 seeds of the simulator found no violation.

**Cost.**

- Each epoch takes eight queries from every other leader, and a new leader sends eight to each shard. The lag lasts for those round trips and up to 1 s more.
- On an asymmetric link, a correction can pass the other clock by half the difference of the two delays, or fall short by as much. It is not repeated, so ticks gain only at an epoch's start, where they jump anyway.
- A lead that arises within an epoch, from a step of the wall clock, a suspend or drift, is followed one delay behind, as in 0.11.0. The removed rule covered that. A measurement at every jump or at intervals would let an asymmetric ring drive itself.
  `ClockAlignerTest.clocksAlignAfterAWallClockStep` is expected to fail.

**Test.** `ClockAlignerTest` runs three origins on delayed links. Without the fix, predicted ticks gained up to 2,390 ms in 18 s on its ring, and now they gain 0.
`DependencyCheckerTest.predictedTickDoesNotCarryTheClockPastTheOtherShards` passes with the same assertion. It now calls `confirm`, since `probeLead` is gone, as are the two tests of that method.
