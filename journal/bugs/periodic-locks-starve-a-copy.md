# Periodic locks kept a table's copy from finishing

**Found by** the project's record of what [ending a blocking copy](copy-blocks-application.md) cost.

**How it showed.** A table of 1 million rows that a job locked every 2 s was still refused after 90 s. Without the job its copy took 10 s.

**Cause.** A copy held its lock while it stored the rows, and started again whenever it had blocked the job.

**Fix.** After an attempt has lost its connection, the next one reads all rows into a temporary file, ends its transaction, and then stores them. The same
table was served after 23 s. A model that tested the first fix found that it kept the transaction open, so a paused origin blocked `CREATE INDEX CONCURRENTLY`.

**Open.** A table that is locked more often than the server can send it, or whose rows exceed half of the free disk space, stays refused. Resuming by `ctid`
needs a privilege on the whole table, and `OFFSET` relies on an order that no plan promises.

**Tests.** `PostgresCopyIT.tableThatIsLockedDuringEveryCopyIsServed` and `CopyReaderTest.concurrentSpoolsLeaveSpaceForTheStore`; expected to fail: `PostgresCopyIT.tableThatIsLockedDuringEveryReadIsServed`.

**Cost.** Disk space for the table's text during such an attempt.
