# A commit with only DDL lost its order

**Found by** a model that tested the PostgreSQL connector and wrote none of it.

**How it showed.** About one snapshot in 20 showed a commit without an earlier ADD COLUMN of another shard.

**Cause.** From version 15 the stream omits such a transaction, so its table was withheld at the instant of a later one.

**Fix.** The withholding is sealed by itself, at the previous transaction's instant.

**Tests.** `PostgresShardsIT.commitWithOnlyDdlPrecedesALaterCommitOfAnotherShard`.

**Cost.** The stream waits one tick for such DDL.
