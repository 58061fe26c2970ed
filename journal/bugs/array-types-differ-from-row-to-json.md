# Four array types differed from `row_to_json`

**Found by** a model that tested the PostgreSQL connector and wrote none of it.

**How it showed.** `box[]`, arrays of array domains, `int2vector` and `oidvector` were strings.

**Cause.** Only one level of comma-delimited arrays was resolved.

**Fix.** Each level has its own delimiter.

**Tests.** `PostgresRowsIT.snapshotAndStreamEncodeRowsLikeRowToJson`.

**Cost.** Columns of those types change from strings to arrays in served rows.
