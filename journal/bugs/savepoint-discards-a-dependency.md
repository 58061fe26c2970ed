# A rollback to a savepoint discarded a declared dependency

Found by a model that tested the connectors and wrote none of them.

**Symptom.** A transaction set a savepoint, called `declareDependencies`, rolled back to the savepoint and committed an UPDATE. An edge served the new balance and then the old price, in 20 of 20 rounds.

**Cause.** The declaration was a transactional logical message, which PostgreSQL discards with its subtransaction.

**Fix.** It is now non-transactional. The origin gives its versions to the next transaction in the stream. The declaring one commits no earlier, and a version follows every earlier one of its shard. Such a message used to count as invalid, which orders it after all shards, so an origin of 0.10.0 is safe with the new client.

**Test.** `PostgresRowsIT.edgeThatShowsAnEffectHidesWhatItsCauseReplaced` now rolls back to a savepoint. In `invalidDependencyStillOrdersItsTransaction`, a valid non-transactional message is no longer a case; two invalid ones replace it.

**Limit.** A program that still passes `true` keeps the gap, since the origin never receives that message.

**Cost.** The dependencies of a transaction that rolls back apply too, and an unrelated transaction can get them early.

## Independent test

The tester is a model that wrote none of the change, and used real processes. A fence, another writer's row or another logical message committed between the declaration and its own transaction. All 12 rounds were ordered, and so were 12 with the new client and origins of 0.10.0. A restart or a table copy in that interval was not tried.
