# A failed add-replica leaked a Raft server for each retry

**Found by** a model that tested the store, and wrote none of it.

**How it showed.** While another program had a single copy's replication port, each `shard add-replica` left hundreds of threads and MiB in the origin. After three, the command failed with a free port too.

**Cause.** The port was bound inside Ratis's start. After a failure there, its `close()` left the division running. The request retried every 100 ms.

**Fix.** `RaftReplica` binds the port after that start, so closing works. A conversion tries the port before it builds a server, and deletes its Raft directory if it fails.

**Tests.** In `SingleCopyConversionTest`: `failedStartOfTheServerLeavesNoThreadsOrFiles` and `portInUseRefusesTheConversionUntilItIsFree`.

**Cost.** None.

## Independent test

A model that wrote none of the fix repeated the original case. After each of three refused commands, the origin had 52 threads and about 278 MiB. It tried no disk fault during the cleanup.
