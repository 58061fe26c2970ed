# An old disk served and took writes

The project's own documents recorded this limit. A model that wrote none of the code showed it on real processes.

**How it showed.** A single copy started on an earlier copy of its directory while its edge restarted: 143 of 143 reads were old, and a write was acknowledged. With a stopped shard that had stored the position, a write was acknowledged after 2.4 s.
A former only voter acknowledged a write beside its paused later replicas.

**Cause.** A single copy kept nothing in `replication.memory_dir`. `StartupWait` took a refused connection for an answer, and ended after 5 s of silence whatever the directory was. A damaged `seen-positions` or `announced-replicas` was ignored silently, and a failed save was logged only at debug level.

**Fix.**

| Evidence | Now |
| --- | --- |
| The host has not rebooted | A single copy records its position in tmpfs before each acknowledgement, and is its own witness |
| The files are copies | `shard.properties` has the birth time of `lock`. If that differs, a cold start needs a [confirmation](restore-served-without-witnesses.md). A legitimate copy is not refused: it serves, with its versions, once its peers have answered |
| Another shard refuses connections after a reboot | It gets the whole timeout, unless one of its replicas has answered |
| A witness's file is damaged, or cannot be written | It is a `problem` in the status. With damaged positions, the origin answers no survey of a shard until it has seen that one serve |

`candor cluster up` deletes its single copies' records, because copies of its directory run at the same ports. It first did so only for a copy, and then refused the original after that copy had taken a write (`BootstrapIT.clusterUpServesADirectoryAfterItsCopyTookWrites`).

**What no fix reaches.** In one execution a region loses power while it is cut off. In the other, its shard went on, perhaps gained replicas, acknowledged a write, and then rebooted onto block-level snapshots while it was cut off.
The disks, the empty memories and the missing messages are equal. The first must recover without an operator, so the second serves too, until a witness arrives. Refusing only writes would also stop the first.
Birth times do not help there, because a snapshot has them too.

**Test.** `UnwitnessedDirectoryTest`: `hostMemoryRevealsAnOldDiskOfASingleCopy`, `copiedFilesWaitForTheOtherShardOnlyUntilTheyHaveServed` and three of the files. `OriginNodeTest`: `rebootWaitsForAShardThatStillRefusesConnections`, and `powerLossInACutOffRegionNeedsNoOperator` for the other side.
The remainder is expected to fail in `onlyOriginRefusesAnOldDiskAfterAReboot` and `FormerOnlyVoterTest.formerSingleCopyThatNoLaterReplicaReachesTakesNoWrite`.
Tests whose `cp` stood for a snapshot now link the lock file, so that they still test a start without this evidence.

**Cost.** Four stores to memory for each commit with writes. After a reboot or `store init`, a shard starts in 5 s and not 1 s while another is stopped. Copied files wait for the other shards once.

## Independent test

A model that wrote none of the change upgraded a replicated shard, a single copy and an edge from 0.10.0 under load, one at a time. It then killed all of them and cleared their tmpfs records, and did that again to the replicated shard while the other nodes were paused.
Each start served without an operator, and no read was wrong. An old file-level copy waited for a seed whose packets were dropped, but [not for one whose connections were rejected](refusing-seed-confirmed-an-old-copy.md).

The tests that now link the lock file are stricter than with `cp`, which would pass through the new wait.

## Old copies of all three replicas

The reproduction with three replicas still serves the old state. It has one shard, copies the directories as files, empties every host's memory, and restarts the only edge.

In one execution, an operator stops all nodes and moves the current directories to new hosts with `cp`. In the other, the copies are older, and the shard acknowledged a write in between. Both have new birth times, empty memories, and seeds that answer without a position.
The second execution can begin with the very files of the first, so no node can tell them apart.

| Option | Why not |
| --- | --- |
| Copied files need `accept-loss` unless a witness knows a position | It refuses the first execution too. A released directory that is copied or unpacked must open with no extra step, and a snapshot of a block device would still pass |
| Edges store the positions that they have seen | They have no data directory. In tmpfs, the record ends with the reboot that this case assumes, and it would tie an edge to its host |

`onlyOriginRefusesAnOldDiskAfterAReboot` remains the test that is expected to fail.
