# One unreachable database delayed the reports of all misplaced rows

**Found by** a model that fixed the delay beside a silent former primary, and looked for the same mistake elsewhere.

**How it showed.** While one shard's database was silent, a misplaced row of a healthy third shard stayed at 404 for more than the test's 4 s. So did one of a shard whose database had just returned.

**Cause.** One thread sent every shard's messages. It waited for each timeout, and slept 10 s after a failure, even if a shard asked for its keys meanwhile.

**Fix.** Each shard has a `MessageSender` with its own queue and thread. The 10 s now delay only the scan that repeats lost messages, and a request starts a scan at once.

A 404 does not wait for the other shards to confirm that they lack the row: every absent key would then be refused while any shard is down, against the promise of no coordinator.

**Tests.** `PostgresMisplacedRowsIT.silentDatabaseOfAThirdShardDelaysNoReport` and `failedReportIsRepeatedWhenItsShardReturns`.

**Cost.** One virtual thread for each other shard. The 65,536 pending keys are divided among them.
