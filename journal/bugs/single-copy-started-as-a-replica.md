# A single copy that was once started as a replica never served again

**Found by** a model that read the storage code; another ran it.

**How it showed.** A single copy was started with three replicas in `shards`, alone. With its own settings it then exited, and advised a backup, which a shard without a leader cannot give. No data was lost.

**Cause.** The start as a replica created `raft/`, which a single copy refuses.

**Fix.** A single copy deletes a `raft/` that holds at most the first snapshot of a store that has served, and no later term. No leader has then existed for it. Any other replica's directory is still refused.
A store without writes now begins its log at index 1, so that it differs from an empty replica's.

**Test.** `MistakenStartTest.singleCopyServesAgainAfterAStartAsALoneReplica`; `replicaThatHasFollowedALeaderIsNoSingleCopy` and `emptyReplicaIsNoSingleCopy` guard the other side.

**Cost.** None.
