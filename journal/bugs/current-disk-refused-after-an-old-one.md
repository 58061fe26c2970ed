# The current disk was refused after a start on an old one

**Found by** a model that tested the core and wrote none of it.

**Symptom.** One edge had followed the old disk's epoch, which had no write. Back on the current directory, the shard stayed `rolled_back`.

**Cause.** That epoch was unknown to the current chain, and so counted as a loss.

**Fix.** An epoch's base shows that it began on an older state of this store. Without writes it is no loss, and its witnesses drop their entries of the shard.

**Test.** `OriginNodeTest.currentDiskServesAfterAnOldOneUnlessThatTookWrites`

**Cost.** None.
