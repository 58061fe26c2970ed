# A leader change during a table's rollout turned its rows into 404

**Found by** a model that tested the whole stack and wrote none of it.

**How it showed.** A replica that was not yet restarted became the leader, and 50 of 50 reads of a served row were 404.

**Cause.** Each leader reconciled the store with its own `tables`. By the code, a removal could likewise lose HTTP writes, and a narrowed `columns`
could widen again.

**Fix.** Replicas report a hash of their tables to each other, and the checkpoint stores it. Other tables than the stored ones need a majority, and a
leader yields to a majority with other tables. Agreement of all replicas would stop the shard while the last one restarts; a list of superseded
settings would forbid going back.

**Tests.** `MappingAgreementTest`, `PostgresStoreIT.changedMappingTakesEffectWithAMajorityOfTheReplicas`.

**Cost.** Four datagrams a second between two replicas, and further leader changes during a rollout.
