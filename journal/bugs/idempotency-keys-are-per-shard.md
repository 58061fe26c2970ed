# Open: each shard compares only its own part of a write

**Found by** a model that tested origins and wrote none of their code.

**Symptom.** An `Idempotency-Key` that is reused for a key of another shard gets 204, not 422, and a changed batch writes its part on a shard that the first did not touch. If a placement change
falls between a batch and its repeat and changes its parts, the repeat gets 422 or 504, and writes neither the changed parts again nor their missing lines. No write is lost or applied twice.

**Cause.** A shard records an idempotency key with a hash of its own part, in the commit of that part.

**Why reuse stays open.** A shard that cannot reach another cannot tell a new key from one that the other has used. To refuse every reuse, it would have to refuse every keyed write while any shard is down, and the Java client sends no others.
Answering 422 for the changed batch would deny a part that was written.

**Why the batch stays open.** Two designs were worked out, and neither was built:

- A hash of the whole batch in each record loses a write. During a rollout a shard can record the batch without a moving line, and the repeat would take that line for written.
- The gaining shard could write only its new lines, under a derived key. Its part is then half written, which one version or one 412 for each shard cannot report, and the losing shard still answers 422.

The missing lines can be sent with a new idempotency key.

**Tests,** expected to fail: `StoredSettingsTest.idempotencyKeyOfAnotherShardsWriteIsRefused` and `partialBatchIsCompletedAfterAPlacementChange`.
