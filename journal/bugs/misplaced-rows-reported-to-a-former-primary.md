# Misplaced rows were reported to a former primary

**Found by** a model that read the PostgreSQL connector while it fixed other bugs.

**How it showed.** After a promotion beside a primary that kept running, a row in the wrong shard's database was 404 instead of 503, with no end.

**Cause.** An origin connected to the first primary in another shard's URL. Its messages there were never read, and its lookups there removed true markers.

**Fix.** It takes the host on which that shard's origin has written a fence within 0.5 s. An origin that leaves a server exchanges all keys again over 1 s
later, so nothing sent there is lost. Without such a host it takes the primary that no other host may replace; if a host is silent, that one needs an
active slot. A model that tested this fix found that a first host that drops packets delayed each row by 5 s, as before, so the last host found is tried first.

**Open.** The first message after that host fell silent or a session began, and one while that shard writes no fences, still waits for the timeout. The row was 404 for 10 s.

**Test.** `PostgresFailoverIT.misplacedRowsAreComparedWithTheSuccessorOfARunningPrimary`; expected to fail: `firstMisplacedRowIsRefusedBesideASilentFormerPrimary`.

**Cost.** If a URL has several hosts, each message and lookup opens at least one more connection. The fences' connection has its own `application_name`.
