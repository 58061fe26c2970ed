# A repeated write applied twice across a placement change

**Found by** a model that tested origins and wrote none of their code.

**Symptom.** A key was deleted, moved by a new rule and written again. A repeat of the DELETE, with its `Idempotency-Key`, removed the new value.

**Cause.** Only the key's former shard knew the idempotency key.

**Fix.** Each shard stores the earlier rules until it has led for 130 s after the change. In that time, a write with an idempotency key asks the former shards of its keys, and takes the first result if one has it.
They consider only writes from before the change, since the other part of a new batch has the same idempotency key. Refusing such writes would have been simpler, but the Java client sends no others.

**Test.** `StoredSettingsTest.repeatedDeleteOfAMovedKeyGetsItsFirstVersion`.

**Cost.** In those 130 s, such a write takes a round trip to the former shard and needs it to run, and no connection's writes are pipelined.
