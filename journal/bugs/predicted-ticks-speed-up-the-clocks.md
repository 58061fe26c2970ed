# Predicted ticks speed up the clocks on asymmetric links

**Found by** a model that tested how a confirmed dependency moves a shard's clock, and wrote none of it. It is open.

**How it showed.** Three shards had 100 ms of delay in one direction of a ring, and none in the other. A writer named ticks in `Candor-After` that were 80 ms ahead of the last version. The ticks gained 1,664 ms on real time in 8 s.
With real versions they gained at most 1 ms there, and at most 3 ms in 10 s between two local shards, also with pauses of 0.3 s. Predicted ticks gained nothing between those two.

**Cause.** `DependencyChecker` adds up to half the round trip to the reported tick. If the query was slower than the report, that passes the other shard's clock. The next shard of the ring then does the same.

**Effect.** It needs the write token and an invented version. A range in `Candor-Ticks` ends earlier, so a write can get `write_expired`. Idempotency keys also expire by the monotonic clock. No wrong answer was seen.

**What cannot be told apart.** A tick that is sealed during a slow query, with a fast report, gives the same messages at the same times as a sealed tick with a fast query and a slow report. Only the second may move the clock. A limit on the rate of these jumps would bound the gain, and was not tried.

**Test.** `DependencyCheckerTest.predictedTickDoesNotCarryTheClockPastTheOtherShards` is expected to fail.
