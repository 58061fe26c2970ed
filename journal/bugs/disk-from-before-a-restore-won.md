# A directory from before a restore won against it

**Found by** a model that tested the operator's tools and wrote none of them.

**Symptom.** One replica's directory was not moved away. The emptied replica sided with it, and the two served the discarded writes.

**Cause.** An empty replica adopted the history that its host's memory named as soon as one peer offered it, before or in spite of the restored one's offer.

**Fix.** The memory no longer decides. An empty replica adopts the history of a majority, or the only one among all the others.

**Test.** `ForeignDataTest.emptiedReplicaDoesNotSideWithADiskFromBeforeTheRestore`

**Cost.** An emptied replica of 3 needs both others to answer, also without a reboot.
