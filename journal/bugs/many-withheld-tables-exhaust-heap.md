# A migration of 200 tables was a crash loop

**Found by** a model that tested the PostgreSQL connector and wrote none of it.

**How it showed.** An origin with 1 GiB exited five times in 45 s.

**Cause.** Each withholding and release logged 262,144 key IDs, and the fold loaded every logged ID.

**Fix.** A commit logs them once, and the fold keeps one entry for each ID.

**Tests.** `RecordWriterTest.manyWithholdingsInvalidateEachIdOnce`.

**Cost.** None.
