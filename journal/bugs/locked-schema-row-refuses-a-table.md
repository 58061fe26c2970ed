# A lock on a schema's catalog row refused a table for good

**Found by** a model that read the PostgreSQL connector for faults and wrote none of it.

**How it showed.** After `SELECT FROM pg_namespace FOR SHARE`, every copy of a table with the name of one of its partitions failed.

**Cause.** The [check for swapped schemas](copy-reads-a-transient-partition.md) took the row's `xmax` for the ID of an update. It can be that of a locker or of a multixact.

**Fix.** The check compares the row's `ctid` with that of its latest committed version, from `currtid2`.

**Test.** `PostgresHiddenDdlIT.tableWithTheNameOfItsPartitionIsCopiedAfterALockOfItsSchemasRow`.

**Cost.** PostgreSQL's manual does not describe `currtid2`. It was run on versions 14, 15 and 18.
