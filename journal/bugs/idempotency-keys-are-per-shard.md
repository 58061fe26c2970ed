# Open: each shard compares only its own part of a write

**Found by** a model that tested origins and wrote none of their code.

**Symptom.** An `Idempotency-Key` that is reused for a key of another shard gets 204, not 422, and a changed batch writes its part on a shard that the first did not touch. If a placement change
falls between a batch and its repeat and changes its parts, the repeat gets 422 or 504, and writes neither the changed parts again nor their missing lines. No write is lost or applied twice.

**Cause.** A shard records an idempotency key with a hash of its own part, in the commit of that part.

**Why it is open.** No fix was built. Detecting every reuse needs one shard that decides for each idempotency key: a second commit for most writes, and a stopped shard would refuse writes of all others.
Answering 422 for the changed batch would deny a part that was written. Completing the batch needs a record for each line.

**Tests,** expected to fail: `StoredSettingsTest.idempotencyKeyOfAnotherShardsWriteIsRefused` and `partialBatchIsCompletedAfterAPlacementChange`.
