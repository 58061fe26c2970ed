# Empty replicas adopted a foreign directory if no other node ran

**Found by** a model that ran the audit on separate machines.

**Symptom.** Two empty replicas copied the third's directory, which came from another cluster, and served it.

**Cause.** A directory at wholly new addresses derives a new cluster ID, since its cluster may have moved. The empty replicas took that ID, because no other node named one.

**Fix.** Nobody adopts a derived ID until another replica shows the same history, or unless `store restore` made the directory.

**Test.** `ForeignDataTest.emptyReplicasAdoptNoForeignDirectoryAlthoughNoOtherNodeRuns`

**Cost.** A cluster that changes all addresses and keeps only one directory of a replicated shard must delete its `cluster_id`.

**What has no fix.** A single copy on a foreign directory, or a foreign directory that ran under the same addresses, while no other node runs. Every input of every process is then the same as after a legitimate move, or after the loss of two disks, and those must be served.
