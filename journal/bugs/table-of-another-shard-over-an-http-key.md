# A table with `shards` was accepted over an HTTP key

**Found by** a model that tested the PostgreSQL fixes and wrote none of them.

**Symptom.** On a shard that does not follow the table, the key keeps its HTTP value although a misplaced row has that key. DELETE gets 409.

**Cause.** `MappingAgreement` compared only the followed tables with the stored keys.

**Fix.** The checkpoint and the replicas' hash cover the templates of all tables, and each new one is compared. A store of an earlier release opens with
such a key, which stays served; to delete it, first remove the table.

**Tests.** `MappingAgreementTest.tableOfAnotherShardConflictsWithAnHttpKey` and `earlierReleasesStoreWithSuchAKeyOpensUntilItsShardFollowsTheTable`.

**Cost.** A new table needs a majority, and one scan of its prefix, on every shard.
