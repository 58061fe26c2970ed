# An accepted loss covered a later one

**Found by** a model that tested disk replacements and wrote none of that code.

**How it showed.** After `accept-loss` and further writes, the replicas started on the same old disks again, and two hosts had rebooted. The shard began an incarnation by itself, and served a replaced value.

**Cause.** The third host's memory still held the acceptance, and a store without it counted as one that awaited it.

**Fix.** Every replica forgets the acceptance once a leader's probe says that it serves.

**Test.** `ReplicaRollbackTest.acceptedLossDoesNotCoverALaterOne`.

**Cost.** None. A replica that stops between the acceptance and that probe keeps it until it next follows a serving leader.
