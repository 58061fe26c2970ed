# A single copy that was once started as a replica never served again

**Found by** a model that read the storage code; another ran it.

**How it showed.** A single copy was started with three replicas in `shards`, alone. With its own settings it then exited, and advised a backup, which a shard without a leader cannot give. No data was lost.

**Cause.** The start as a replica created `raft/`, which a single copy refuses.

**Fix.** A single copy deletes a `raft/` that holds only the first snapshot of a store with writes, and no later term. No leader has then existed for it. Any other replica's directory is still refused.

**Test.** `MistakenStartTest.singleCopyServesAgainAfterAStartAsALoneReplica`; the two tests after it guard the other side.

**Cost.** None.
