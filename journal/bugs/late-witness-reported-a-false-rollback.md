# A late witness stopped a shard that had lost nothing

**Found by** a model that read the fix for [a start on an old disk](current-disk-refused-after-an-old-one.md); another ran it.

**How it showed.** An edge followed an old disk whose clock was ahead. Nobody wrote. The current directory started while that edge was paused, and became `rolled_back` when it resumed.

**Cause.** An epoch without writes is harmless only if a later epoch begins above its ticks. A witness that answers during the start ensures that, and a late one did not.

**Fix.** If only the tick contradicts the chain, the leader begins another epoch above it, as a restart would.

**Test.** `OriginNodeTest.lateWitnessOfAnOldDiskWithLaterTicksStopsTheShardOnlyAfterAWrite`.

**Cost.** Writes that are pending at that moment fail, as they did before.
