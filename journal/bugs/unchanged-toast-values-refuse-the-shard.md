# An UPDATE beside unchanged TOAST values refused the shard

**Found by** a model that tested the PostgreSQL connector and wrote none of it.

**How it showed.** `SET revision = revision + 1` on 4,000 rows of 100 kB refused another table for 3 s.

**Cause.** The stream's thread replayed a backlog itself if it had under 1 MiB of WAL. Here that became 400 MB of bodies.

**Fix.** `TransactionBuffer.replayBacklog` charges the converted changes, and stops at 16 MiB. The rest goes to the threads of `DeferredRowWriter`, once that fence is sealed. The backlog of a copy takes the same path: repeated UPDATEs of 600 such rows during a copy had refused another table for 1.4 s, and now refuse nothing.

**What failed.** The first version never resumed if the last replayed row had just filled the buffer: the fence's transaction was then empty, and was not written. A transaction with a seal action now always is.

**Tests.** `PostgresCostIT.updateBesideUnchangedToastValuesIsStoredBesideTheStream`.

**Independent test.** A model that wrote none of the fix killed the leader three times while a copy's backlog was deferred, and once let the deferral finish. After a kill the successor copied the table, and the collections and sampled rows always equalled SQL. Many updates of one row [still refused the shard](replaced-changes-weigh-nothing.md).
