# A unique index that became a deferrable constraint went unnoticed

**Found by** a model that tested the PostgreSQL connector and wrote none of it.

**How it showed.** After `ADD UNIQUE USING INDEX ... DEFERRABLE`, `UPDATE ... SET id = id + 1` left two of three existing rows at 404.

**Cause.** The catalog's hash had some columns of `pg_index`, but not `indimmediate`. The check also ignored a deferrable index of one partition.

**Fix.** The hash has the `xmin` of each unique index, so any change of one causes an inspection. An index counts only if all its partitions are immediate.

**Tests.** `PostgresHiddenDdlIT.uniqueIndexThatBecomesDeferrableStopsItsTable`.

**Cost.** Such a table is refused, with the statement that fixes it.
