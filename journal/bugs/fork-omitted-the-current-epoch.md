# Writes of an old disk's current epoch were dropped without `accept-loss`

**Found by** a model that tested storage and wrote none of it.

**How it showed.** Replicas on old copies acknowledged a write, and both followers rebooted. Once the rollback was revealed, the current directories served without that write, and without `accept-loss`.

**Cause.** The leader counted only the writes before its epoch, and told the followers that the old disks had taken none.

**Fix.** It counts the sealed writes of its epoch too.

**Test.** `OriginNodeTest.rollbackCountsTheWritesOfTheCurrentEpoch`.

The same comparison took a placement update for a write, so disks that had never served needed `accept-loss`. It now also requires a later write tick; see `placementUpdateOfAnOldDiskIsNoLaterWrite`.

**Cost.** None.
