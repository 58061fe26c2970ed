# A log that did not continue the snapshot kept a replica out

**Found by** two models that tested origins and quorums and wrote none of the code.

**How it showed.** A replica that was killed as it installed a snapshot refused every append. One without its first log segment hung at the start, and one without a middle segment exited.

**Cause.** Nothing compared the segments with each other or with the snapshot, and Ratis purges only closed segments.

**Fix.** Once the snapshot is verified, segments that do not lead up to it are deleted. A missing entry after it is damage.

**Test.** `ReplicaRepairTest.replicaRejoinsWithALogThatEndsBeforeItsSnapshot` and `replicaWithoutALogSegmentIsRebuilt`.

**Cost.** None.
