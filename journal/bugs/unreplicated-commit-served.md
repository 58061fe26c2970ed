# A commit that the synchronous standby lacked was served

**Found by** a model that tested the PostgreSQL connector and wrote none of it.

**How it showed.** A client cancelled its wait for a lost standby. Its value was served, and reverted after the failover.

**Cause.** A visible commit was taken to be replicated.

**Fix.** A transaction is stored only after a later fence's COMMIT has returned, without a warning that its own wait was cancelled.

**Tests.** `PostgresFailoverIT.commitThatSkipsItsSynchronousStandbyIsServedOnlyOnceReplicated`.

**Cost.** With synchronous standbys, a commit waits for one more fence, which starts early, at most every 5 ms.
