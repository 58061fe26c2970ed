# Changing the replica count reported a false rollback

**Found by** a model that tested the operator's tools and wrote none of them.

**Symptom.** The leader's handover at its stop began an epoch that the backup lacked. No write was missing, but the shard needed `accept-loss`.

**Cause.** A position in an unknown epoch always counted as a loss. Its write count alone proves nothing, since two histories can have as many different writes.

**Fix.** 20 bits of an epoch are a hash of the last epoch with writes and of the write count. A position is covered if an epoch of the chain has the same bits, began at that count, and began after its tick.

**Test.** `OriginNodeTest.missingEpochsWithoutWritesAreNoRollback`; `missingEpochAfterAsManyOtherWritesIsARollback` guards the other side

**Cost.** 3 bytes for each lineage in a message. Two different histories with equal write counts are confused once in 2^20 times.
