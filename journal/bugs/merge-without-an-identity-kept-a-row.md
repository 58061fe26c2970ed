# A row that MERGE deleted without a replica identity was served

**Found by** a model that tested the PostgreSQL connector and wrote none of it.

**How it showed.** On 17.5, one transaction dropped the identity's index, deleted a row by MERGE, and created the index again. The row was served for good.

**Cause.** Before PostgreSQL's commit 76f45be9315 (15.15, 16.11 and 17.7), MERGE skips the check of the identity, and pgoutput sends nothing for such a delete. The signature had no trace of a reverted identity.

**Fix.** On those versions, the signature includes the `xmin` of each leaf's rows in `pg_class`, and of its identity's in `pg_index`. Refusing the versions lost because it stops working installations.

**Test.** `PostgresUnreportedChangesIT.rowThatMergeDeletesWithoutAReplicaIdentityIsNotServed`. It can fail only with `postgres.bin` of such a version, since later servers reject the statement.

**Cost.** On those versions, any change of that row causes a copy, such as by TRUNCATE, GRANT or ADD COLUMN. So does the upgrade of Candor, and that of the server.
