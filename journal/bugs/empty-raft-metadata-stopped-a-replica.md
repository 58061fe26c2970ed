# A full disk emptied Ratis's metadata, and the replica never started again

**Found by** two models that tested origins and operators' tools and wrote none of the code.

**How it showed.** After an election on a full disk, `raft-meta` or `raft-meta.conf` had 0 bytes, and each start exited. Two such replicas stopped the shard. A flipped bit in these files, or in CURRENT, and a missing MANIFEST did the same.

**Cause.** Ratis renames its temporary file when it closes it, also after a failed write. None of these failures counted as damage.

**Fix.** `MetadataFiles` deletes the stored members, which the settings give, and resets an invalid term and vote; the term is then raised to the log's. The recovery treats that like an old disk. The log is kept.
A bad CURRENT or a missing MANIFEST is damage, and starts a rebuild.

**Test.** `ReplicaRepairTest.groupStartsAfterAFullDiskHasEmptiedItsMetadata` and `replicaWithADamagedManifestIsRebuilt`.

**Cost.** None.
