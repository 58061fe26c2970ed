# A rollback that no node witnessed

The project's own documents recorded this limit. The arguments are a model's.

## A restart of all nodes: fixed for several shards

**Symptom.** Every node restarted, and one shard was on an old directory. It served the old price beside another shard's balance that depended on the new one.

**Cause.** The other shards' origins knew its position only in memory.

**Fix.** Each origin stores the positions that it has seen, within a second of a change. A checksum ties the file to the cluster ID, and backups omit it.

**Test.** `UnwitnessedDirectoryTest.anotherShardRevealsAnOldDirectoryAfterAllNodesRestart`.

**Cost.** Up to two syncs a second at each origin. A shard that is restored or emptied while all nodes are stopped now needs `accept-loss`; the test of a restore across a placement change deletes the file, to reach the placement check alone.

## No surviving witness: no fix

This remains for a cluster of one shard, for the last few seconds of writes, and while no other shard is reachable.

**Symptom.** A single copy starts on an old directory. If no reachable node saw the later writes, it serves the old state.

**Why.** Take two histories. In one the origin stopped at the time of the copy; in the other it went on, acknowledged a write, and had its directory replaced. If every node that saw the write has restarted, all disks and memories are equal in both. Whatever refuses in the second also refuses after every ordinary restart of the cluster.

Only a durable record on a second disk, written before each acknowledgement, tells them apart, and that is replication. A client that sends the lost version in `Candor-After` is refused.

A replicated shard is in the same position if most of its hosts reboot on old disks. Empty directories were too, until [explicit bootstrap](../identity.md#explicit-bootstrap) had the operator say which shards are new.

This is an [assumption](../../docs/promises.md#assumptions). A test showed it at `d1d01d8`.

## A replica restored with its memory: narrowed

**Symptom.** A replica's virtual machine returns to a snapshot, and has forgotten entries and votes. With a partition, an acknowledged write can be lost.

**Why.** Its memory and disk are those of a replica that was paused at the snapshot. Let A and B acknowledge a write, A be cut off, and B be restored. B and C then see just what they would if B had been paused and the write never acknowledged, where they must elect a leader to stay available.

**Narrowed.** A restored machine's wall clock gains on its monotonic one once it is set. After a gain of a minute, a running replica gives no vote and follows no leader, and restarts its Raft server without its memory, as after a reboot. `LongSuspendTest` shows that two such replicas wait for the third, and that 30 s need none. No machine was restored for it.
The cost is that of a reboot, also for a suspend or a forward step of that length: with another of three replicas down, the shard stops until it returns.
A restore stays unnoticed if the replica votes before the clock is set, if both clocks advance, or if its process was not running in the snapshot.

**Not built.** A change of the hypervisor's generation ID could count too, but this machine has no such device to test with. Quorums that overlap in two replicas would survive one restore, but with 3 replicas then tolerate no failure.

The promises therefore assume that no machine is restored with its memory. A test that did so with a replica's directory and tmpfs file lost the write every time.

**Independent test of the suspend check.** A model that wrote none of it stepped the wall clocks of all three real replicas by +120 s and -120 s. The shard took writes again within 5 s. It found that [shorter steps added up](clock-steps-added-up-to-a-suspend.md).
