# Empty replicas adopted a foreign directory if no other node ran

**Found by** a model that ran the audit on separate machines.

**Symptom.** Two empty replicas copied the third's directory, which came from another cluster, and served it.

**Cause.** A directory at wholly new addresses derives a new cluster ID, since its cluster may have moved. The empty replicas took that ID, because no other node named one.

**Fix.** Nobody adopts a derived ID until another replica shows the same history, or unless `store restore` made the directory.

**Test.** `ForeignDataTest.emptyReplicasAdoptNoForeignDirectoryAlthoughNoOtherNodeRuns`

**Cost.** A cluster that changes all addresses and keeps only one directory of a replicated shard must delete its `cluster_id`.

## A single copy

**Symptom.** A single copy on a directory of another cluster served it, and took writes, until another node contradicted it.

**Fix.** In a cluster of several shards, a single copy whose cluster ID is derived waits until another shard names the same one. After a real move, every shard derives it.

**Test.** `ForeignDataTest.singleCopyOnAForeignDirectoryWaitsForAnotherShard`.

**Cost.** The first start after a move of all addresses needs two shards.

## What seemed to have no fix

The only origin of a cluster on a foreign directory, or a foreign directory that ran under the same addresses, while no other node runs. The settings name no cluster, so every input of every process is the same as after a change of address, or after the loss of two disks, and those must be served.
A cluster name in the settings would tell them apart only if it were required and never copied.

**Fix.** [Explicit bootstrap](../identity.md#explicit-bootstrap) requires that name, and replaces both fixes above and their tests.

**Tests.** `BootstrapTest.foreignDirectoryOfTheSameAddressesIsRefusedUntilItIsAdoptedByName` and `directoryAtOtherAddressesIsRefusedUntilItIsAdopted`.
