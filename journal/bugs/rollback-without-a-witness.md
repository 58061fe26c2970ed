# A rollback that no node witnessed

The project's own documents recorded this limit. The arguments are a model's, and no fix was built.

## A single copy on an old disk: no fix

**Symptom.** A single copy starts on an old or empty directory. If no reachable node saw the later writes, it serves the old state.

**Why.** Take two histories. In one the origin stopped at the time of the copy; in the other it went on, acknowledged a write, and had its directory replaced. If every node that saw the write has restarted, all disks and memories are equal in both. Whatever refuses in the second also refuses after every ordinary restart of the cluster.

Only a durable record on a second disk, written before each acknowledgement, tells them apart, and that is replication. A client that sends the lost version in `Candor-After` is refused.

**Left to try.** Other shards could store the positions that they have seen. That would narrow the case to the last writes, and to clusters of one shard.

## A replica restored with its memory: no complete fix

**Symptom.** A replica's virtual machine returns to a snapshot, and has forgotten entries and votes. With a partition, an acknowledged write can be lost.

**Why.** Its memory and disk are those of a replica that was paused at the snapshot. Let A and B acknowledge a write, A be cut off, and B be restored. B and C then see just what they would if B had been paused and the write never acknowledged, where they must elect a leader to stay available.

**Left to try.** A replica could treat a change of the hypervisor's generation ID, where there is one, as an old disk. Quorums that overlap in two replicas would survive one restore, but with 3 replicas then tolerate no failure.
