# `postgres check` skipped keys

**Found by** a model that tested the whole stack and wrote none of it.

**How it showed.** A misplaced row after 250,000 copied ones was not reported.

**Cause.** The check stopped silently at its memory limit.

**Fix.** It repeats for each 200,000 foreign keys.

**Tests.** `PostgresCheckIT.misplacedRowIsFoundAfterManyCopiedOnes`.

**Cost.** Each pass scans the table again.
