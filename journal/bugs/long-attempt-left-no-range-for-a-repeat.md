# A long attempt left no ticks for its repeat

**Found by** a model that tested the clients and wrote none of the code.

**How it showed.** With a `timeout` of 10 minutes, a batch of 12 MB never succeeded after its origin was killed in the first attempt. Both clients uploaded it again until the timeout.

**Cause.** An attempt's range of ticks was as long as its timeout. All ranges of a write must lie within the 120,000 ticks for which a shard remembers its key, so a longer first range put the later ones in the future, or made them empty.

**Fix.** A range ends at most 100 s after the attempt begins. A call ends once an attempt after the last allowed tick gets `write_expired`, instead of the result of an earlier one.

**Tests.** `UnknownOutcomeTest.attemptWithALongTimeoutCanBeRepeatedAtOnce` and `callEndsOnceNoFurtherAttemptCanTakeEffect`, and the same two in `session.test.ts`.

**Cost.** A body must arrive within 100 s, whatever the timeouts. A longer range could not keep a proxy's repeat from being written twice either.
