# A placement rule that moved stored rows turned them into 404

**Found by** a model that tested the PostgreSQL connector and wrote none of it.

**How it showed.** A table was pinned to another shard. All nodes became ready, and 20 of 20 rows were 404.

**Cause.** The check of stored keys exempted rows, although nothing moves them between databases.

**Fix.** Only markers of misplaced rows are exempt.

**Tests.** `PostgresStoreIT.settingsThatWouldDeleteAStoredKeyOrMoveARowAreRefused`.

**Cost.** A table must leave `tables` before it is resharded.
