# Misplaced rows were reported to a former primary

**Found by** a model that read the PostgreSQL connector while it fixed other bugs.

**How it showed.** After a promotion beside a primary that kept running, a row in the wrong shard's database was 404 instead of 503, with no end.

**Cause.** An origin connected to the first primary in another shard's URL. Its messages there were never read, and its lookups there removed true markers.

**Fix.** It takes the host on which that shard's origin has written a fence within 0.5 s. An origin that leaves a server exchanges all keys again over 1 s
later, so nothing sent there is lost. Without such a host it takes the primary that no other host may replace; if a host is silent, that one needs an
active slot.

A model that tested this fix found that a host that drops packets left a row at 404 for 10 s. Trying the last host first still delayed the first message. All hosts are now
asked at once, and the others again every 100 ms while one is silent; the first with a recent fence is taken.

**Tests.** `PostgresFailoverIT.misplacedRowsAreComparedWithTheSuccessorOfARunningPrimary` and `firstMisplacedRowIsRefusedBesideASilentFormerPrimary`.

**Cost.** If a URL has several hosts, each message and lookup opens one more connection to each. The fences' connection has its own `application_name`.
