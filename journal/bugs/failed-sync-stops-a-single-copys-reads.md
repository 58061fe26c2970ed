# A full disk that fails a sync stops a single copy's reads (open)

**Found by** a model that attacked the storage fixes and wrote none of them.

**How it shows.** Some volumes report a full disk from `fsync` instead of `write`. With a write pending, the origin and the edges then refuse every read of the shard after 8 s.

**Cause.** A commit whose sync failed can reappear after a crash, so it cannot be refused. Its tick stays open, and the stamps stop before the write could take effect late.

**No fix yet,** and none was tried. It needs a durable mark that voids the tick and takes no data block.

**Test.** `SequencerTest.leasesStayAliveWhileAFailedSyncIsRetried`, which is expected to fail. It models the retries as a commit that does not end.
