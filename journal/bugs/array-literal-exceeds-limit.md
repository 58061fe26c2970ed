# A row under 1 MiB with a `jsonb[]` column is refused as too large

**Found by** a model that tested the PostgreSQL connector and wrote none of it.

**How it showed.** 0.9 MB of JSON got 503.

**Cause.** The limit applies to the array's literal, which escapes each quote.

**Fix.** A literal may have 3 MiB, which is more than the 7 bytes that it needs for each 3 of its JSON. Only arrays of a domain over arrays, whose
escapes double with each level, can still reach that limit first.

**Tests.** `PostgresCopyIT.arrayWhoseJsonIsBelowTheLimitIsServed`.

**Cost.** The origin holds up to 3 MiB of an oversized column, instead of 1 MiB.
