# A long batch delayed PostgreSQL's fences

**Found by** the fix for [batches of members](batch-of-members-exhausts-the-heap.md), which left it.

**How it showed.** 900,000 lines took 2.1 s to commit, and the shard refused reads for 0.9 s.

**Cause.** A shard's part of a batch is one commit. The database's rows wait behind it, and a fence waits for its rows.

**Fix.** If the shards follow PostgreSQL, a part may weigh 12 MiB: 157,000 lines, or 11,000 members of collections. The origin that splits the batch answers 413 before any part is written.

**Rejected.** Rows cannot pass a running commit, because both assign key IDs and may change one collection. Several commits would show half of a part.

**Tests.** `PostgresCostIT.batchWhoseCommitWouldDelayTheFencesIsRefused`. In `SequencerTest.sourcesRowsAreStoredWithinALeaseBesideALongCommitOfABatch`, a stalled disk stands for a slow host.

**Cost.** Larger batches must be split. The limit is computed from the rate above, and a much slower host can still outlast a lease.

**Independent test.** A model that wrote none of the fix sent batches of 150,000 lines from three writers to a single copy, beside 50 updates a second. No read was refused. Replicas and members of collections were not tried. The new test shows only the 413, so the former test is an expected failure again, and the slow host a known issue.
