# A full disk refused the reads of a new region

**Found by** a model that attacked the storage fixes and wrote none of them.

**How it showed.** While a single copy's disk was full or read-only, the first edge of a new region answered 503 to every read of that shard.

**Cause.** A grant took effect only once a commit had stored it.

**Fix.** While a single copy's disk refuses commits, a grant takes effect at once and is stored later. No other leader can have granted the slot.

**Test.** `SequencerTest.newRegionGetsItsGrantWhileTheDiskIsFull`.

**Cost.** If the origin crashes during the fault, the region's owner may change, which repeats fills.
