# A new leader forgot a detected rollback

**Found by** a model that tested storage and wrote none of it.

**How it showed.** Another shard revealed that three replicas ran on old copies, and then stopped. After a pause of the leader, its successor served the old values and took writes.

**Cause.** Only the leader held the position that proved the loss.

**Fix.** A rolled-back leader sends that position to its replicas every 200 ms, and they treat it as any witness's.

**Test.** `OriginNodeTest.successorOfARolledBackLeaderNeedsNoWitness`.

**Cost.** None.
