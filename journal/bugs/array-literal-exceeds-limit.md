# A row under 1 MiB with a `jsonb[]` column is refused as too large

**Found by** a model that tested the PostgreSQL connector and wrote none of it.

**How it showed.** 0.9 MB of JSON got 503.

**Cause.** The limit applies to the array's literal, which escapes each quote.

**Open.** Not attempted. `RowMapper` and `ValueTruncator` must change together.

**Tests.** Expected to fail: `PostgresCopyIT.arrayWhoseJsonIsBelowTheLimitIsServed`.
