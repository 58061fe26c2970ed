# A failed sync stopped a single copy's reads

**Found by** a model that attacked the storage fixes and wrote none of them.

**How it showed.** Some volumes report a full disk from `fsync` instead of `write`. With a write pending, the origin and the edges then refused every read of the shard after 8 s.

**Cause.** A commit whose sync failed can reappear after a crash, so no read may deny it after its timeout. Its tick stayed open, and the stamps stopped.

**Fix.** Only reads of its own keys can deny it. At the timeout the origin builds the commit's inverse, seals the tick with the commit's key IDs and dependencies, and fails every read of those keys. The commit is undone once the disk works; after a crash it may stay.
A durable mark that voids the tick would have needed a filter on the write-ahead log, in which a mistake loses writes.

**Test.** `SequencerTest.leasesStayAliveWhileAFailedSyncIsRetried`.

**Cost.** None. The keys of that commit are refused until the fault ends. All reads still stop if the commit has no inverse.

## Rows from PostgreSQL (open)

While such rows wait for the disk, all reads stop. The database has acknowledged them, so they cannot be undone, and it goes on committing. To serve the other keys, the origin would have to follow the stream without storing it,
and publish invalidations that a crash forgets. `SequencerTest.leasesStayAliveWhileTheSyncOfASourcesRowsFails` is expected to fail.

The origin gave the cause `no_leader` or `postgres_unavailable` for these refusals, and for a damaged block. It now gives `store_failed` with the disk's error; `PostgresDiskErrorIT` and `DamagedSingleCopyTest` check that.
