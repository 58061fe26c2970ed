# A partial batch could not be completed after a placement change

**Found by** a model that tested origins and wrote none of their code.

**Symptom.** A batch got 504 `partial_batch`, and a new rule then moved one of its keys. Its repeat got 422 or 504, and never wrote the missing lines.

**Cause.** A shard records the fingerprint of its own part, and the rule changed the parts.

**Fix.** After a 422, the shard's leader gets the whole batch. It splits that by each recent set of rules, and asks itself and the former shards which of those parts they recorded. It writes the other lines, under a derived key if it has recorded a part already.
A record that matches no split is a reuse, and still gets 422. The store and the first attempt are unchanged. A fingerprint of the whole batch would have lost a write: during a rollout, a shard records the batch without a moving line.

`Candor-Version` omits a former shard's version if that shard's own part failed; `BatchResponseTest` checks it.

**Tests.** `StoredSettingsTest.partialBatchIsCompletedAfterAPlacementChange` and the four after it.

**Cost.** A batch with a reused key is forwarded a second time, whole.

**Limits.** The answer stays 504, which is true, in three cases: one shard's lines are partly written and partly failed their condition, which no other status expresses; a second change moves a line that a repeat completed; the whole batch is too large to forward.
