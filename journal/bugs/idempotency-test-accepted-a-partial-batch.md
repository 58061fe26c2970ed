# The test of idempotency keys accepted a partial batch

**Found by** a run of `WriteSafetyIT.idempotencyKeysSurviveAFailover` on busy cores.

**How it showed.** The first batch had a version only for shard 1, and its repeat had one for shard 0 too.

**Cause.** The test read `Candor-Version` without the status. A 200 names every shard, so the answer was a 504 `partial_batch`, which the repeat correctly completed. The test had waited only for shard 1. The run's logs do not show why shard 0 was unavailable.

**Fix.** The test repeats a batch after 503 and 504, as it does a PUT and as the manual tells writers to, and requires 200. Its comparisons are unchanged.
