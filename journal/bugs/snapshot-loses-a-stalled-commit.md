# A snapshot lost a stalled commit, also in the application's table

**Found by** a model that tested the PostgreSQL connector and wrote none of it.

**How it showed.** A server process was stopped for 5 s inside COMMIT while the origin took a snapshot. The COMMIT returned, but neither the edge nor SQL had its rows (15.18, 17.5 and 18.6).

**Cause.** Before PostgreSQL's commit 5ff6a3d3f8f, a new slot's snapshot shows a transaction from its commit record on. A reader that finds no commit status then writes "aborted" into the hint bits. The origin's COPY was that reader.

**Fix.** After the import, which reads no row, `SourceSession.awaitCommits` waits until every transaction that the snapshot shows has ended. PostgreSQL's own fix has the same condition.
Requiring the fixed releases lost because distributions lack them. Waiting for all running transactions lost because a long one would delay the snapshot a third time.

**Test.** `PostgresStalledCommitIT`. `PostgresRowsIT.slotThatIsAdvancedDuringASnapshotLosesNoChange` recognizes the same moment of a snapshot by its new last statement.

**Cost.** Two queries for each snapshot.
