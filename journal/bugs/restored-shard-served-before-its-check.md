# A restored replicated shard served before its rollback check

**Found by** a model that tested the operator's tools and wrote none of them.

**Symptom.** When only another shard's origins had seen the later writes, the restored replicas served the old value and acknowledged writes for one round trip.

**Cause.** Only a single copy queried its peers before its first epoch. Other shards told a replicated one its earlier position in reply to its first seal.

**Fix.** Every replica queries the origins and seeds before it begins an epoch, unless a replica of its shard has served since its own start. `ServingLeaderProbe` asks for that, because an elected leader may itself have been stopped by the check.

**Test.** `OriginNodeTest.firstLeaderOfAReplicatedShardWaitsForItsWitnesses`

**Cost.** After all replicas restart, service begins one round trip later, or up to 5 times `origin.witness_wait` later if a peer is silent. A failover does not wait.
