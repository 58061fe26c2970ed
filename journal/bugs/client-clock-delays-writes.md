# A wrong client clock let a write take effect late, and blocked later ones

Found by a model that tested the clients and wrote none of the code.

**Symptom.** With a clock 30 s ahead, a delayed attempt took effect after the read that should settle it. With one 1 h ahead and a lost response, the session could not write again.

**Cause.** The first attempt took its range of ticks from the client's wall clock.

**Fix.** The client never reads its wall clock. Without an answer of the shard from the last 60 s, an attempt has an empty range: it cannot take effect, and its refusal names the tick. Unless it is [large](probe-uploads-a-large-write-twice.md), it is the whole request with its idempotency key, so it is safe even if a proxy drops `Candor-Ticks`. A leader that forwards a batch starts from its own tick.

**Test.** `UnknownOutcomeTest.firstAttemptThatCanTakeEffectHasTheTicksOfTheShard` and `TickEstimateTest`.

**Cost.** The first write to a shard, and the first after 60 s, is sent twice, and counts once as `write_expired` in the origin's metrics. That includes every `candor put`.
