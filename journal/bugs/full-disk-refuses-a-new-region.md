# A full disk refuses the reads of a new region (open)

**Found by** a model that attacked the storage fixes and wrote none of them.

**How it shows.** While a single copy's disk is full, the first edge of a new region answers 503 to every read of that shard. Known regions are served, and it ends with the fault.

**Cause.** A region's first grant takes effect only once a commit has stored it.

**No fix yet,** and none was tried. The region could fetch without an owner, as it does when its owner is gone.

**Test.** `SequencerTest.newRegionGetsItsGrantWhileTheDiskIsFull`, which is expected to fail. It shows the waiting grant, not the edge's answers.
