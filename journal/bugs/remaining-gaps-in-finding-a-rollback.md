# Further gaps in finding a rollback or a freeze

The project's own documents recorded these. None was seen on real processes.

## Narrowed

| Gap | Cause | Fix and test | Cost |
| --- | --- | --- | --- |
| A single copy took damage in its last second of log for a torn write, after a power loss | Its bound was synced once a second | Each commit syncs the bound. `SingleCopyCrashTest.eachCommitSyncsItsBound` | A second sync in each commit of a single copy. On a busy shared machine it was within the noise: the median PUT took 8.6 to 10.1 ms, against 10.0 to 13.3 ms before, in three alternating runs. A disk with slow syncs takes twice as long. If that sync fails, the commit is still acknowledged, because a record that the bound may name cannot be discarded |
| [Old disks that stopped before their branch](../forks.md#what-no-list-can-show) won beside the current directory | They have the later term, and no branch that could show a fork | A report has its sender's commit index. A replica without memory does not recover if the log that would win ends below one. `RecoveryGateTest.interruptedElectionOfOldDisksOutranksNoCommittedEntry` | A few bytes at the end of a report, which release 0.10.0 ignores |
| [Two histories with equal write counts](false-rollback-without-writes.md) were confused once in 2^20 | An epoch has 20 bits for its base | A position from before the store's last write is never covered by a base. `EpochBaseCollisionTest` | None |

The second remains if the current directory has at most three entries more than the old ones, or if their hosts kept their memory of that election. They are then a majority that has [started without a witness](old-disk-served-without-a-witness.md).

The third remains for a witness of a *later* history, so an old disk must first have taken exactly as many writes unnoticed. Its test is expected to fail.
A longer base needs a wider epoch in every row, fill and stored chain, and so new wire and store formats; that was not built. Taking the bits from the epoch's random part would let two starts of one store collide, which is far more common.

## No fix

Each has a test that is expected to fail.

| Gap | The two executions | Test |
| --- | --- | --- |
| [Two unseen jumps](accepted-loss-below-unseen-jumps.md) | In one, the lost history accepted no loss. In the other it accepted two, and every node that saw them has forgotten. The store and the witness are equal, and any fixed jump is below some number of earlier ones | `OriginNodeTest.acceptedLossExceedsTwoAcceptedLossesThatNoWitnessSaw` |
| [A dependency on a lost version](other-shard-accepted-a-lost-dependency.md) | The named shard is unreachable. In one it has the write, and in the other it has lost it. The writer's shard gets the same messages, and must accept the first, or the other shard is a coordinator | `OriginNodeTest.unreachableShardsLostVersionIsRefusedAsADependency` |
| [A replica restored with its memory](rollback-without-a-witness.md) | In one, B was paused, and the write was never acknowledged. In the other, A and B acknowledged it, and B returned to a snapshot. With A cut off, B and C have equal states, and must elect a leader in the first | `AbandonedLogTest.writeSurvivesAReplicaThatIsRestoredWithItsMemory` |
| [A freeze of both clocks](freeze-of-both-clocks.md) | In one, no time has passed. In the other, the edge was frozen, and a read arrives before any message. Its state and input are equal | `ClockFreezeTest.edgeRefusesAtOnceIfBothClocksStopped` |

These narrowings were compared by argument, and not built:

| Option | Why not |
| --- | --- |
| A replica discards its memory after a long forward step of the wall clock | A restored guest's clock is often stepped only after its first vote. And the wall clock may step at any time: with one replica down, each such step would stop the shard, and would erase the evidence that reveals old disks |
| The memory is tied to the VM generation ID | It is the exact signal, but it would have to be read before each vote, only some hypervisors and kernels offer it, and no test here can restore a guest |
| An edge expires its stamps when a peer's clock leads | A peer's `LeaseClock` jumps by 7 s at each step of its wall clock. That looks the same, so one step would expire the leases of its neighbors, and then of theirs |
