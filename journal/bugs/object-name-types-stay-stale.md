# `regclass` columns kept the old name after a RENAME

**Found by** a model that tested the PostgreSQL connector and wrote none of it.

**How it showed.** The old names of a table and a role were still served after 11 s.

**Cause.** The text of these types depends on catalog rows that no probe watches.

**Fix.** The check refuses served columns that use `aclitem` or a `reg*` type.

**Tests.** `PostgresCheckIT.reportsEachShardsOwnProblems`.

**Cost.** Such a column must be unlisted, or become text.
