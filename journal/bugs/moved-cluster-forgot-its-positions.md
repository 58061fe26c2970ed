# A move of all origins erased the proof of a rollback

**Found by** a model that tested storage and wrote none of it.

**How it showed.** All origins got new addresses. One shard started on a stale copy and served old values, although the other shard, on its current directory, had seen the later write.

**Cause.** The [stored positions](rollback-without-a-witness.md) have a checksum under the cluster ID. A move derives another ID, so they were dropped as another cluster's.

**Fix.** The checksum is verified under the ID that the directory stored. If the ID has changed, the file gets a checksum under each of the two before the new one is saved, so a start with wrong addresses still does no harm.

**Test.** `UnwitnessedDirectoryTest.anotherShardRevealsAnOldDirectoryAfterAllOriginsMoved`.

**Cost.** A clone of a cluster, from copies of different instants, can need `accept-loss`.

**Replaced.** With [explicit bootstrap](../identity.md#explicit-bootstrap), a cluster that moves keeps its ID, so one checksum suffices.
