# The current directory was refused after a start on an empty one

**Found by** a model that tested storage and wrote none of it.

**How it showed.** An edge followed an origin whose volume was not mounted. Nobody wrote. Back on its current directory, the origin stayed `rolled_back`, because the edge had "seen 0 writes".

**Cause.** The first epoch of a new store has no base, so no chain recognized it as an epoch without writes.

**Fix.** A position without any write proves no loss against a store that has writes. The edge drops its entries, as after [an old disk](current-disk-refused-after-an-old-one.md).

**Test.** `OriginNodeTest.currentDiskServesAfterAnEmptyOneUnlessThatTookWrites`.

**Cost.** None.

**Open.** After a start on a copy from over 32 epochs ago, the current directory still needs a restart of the witnesses or `accept-loss`: its chain cannot show that this epoch had no writes.
`currentDiskServesAfterOneFromBeforeItsChain` is expected to fail.
