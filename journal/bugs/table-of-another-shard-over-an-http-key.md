# A table with `shards` is accepted over an HTTP key (open)

**Found by** a model that tested the PostgreSQL fixes and wrote none of them.

**Symptom.** On a shard that does not follow the table, the key keeps its HTTP value although a misplaced row has that key. DELETE gets 409.

**Cause.** `MappingAgreement` compares only the followed tables with the stored keys.

**Fix left to try.** Record and compare the templates of all tables. A store that already has such a key must still open.

**Test.** `MappingAgreementTest.tableOfAnotherShardConflictsWithAnHttpKey`, expected to fail.
