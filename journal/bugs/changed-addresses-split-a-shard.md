# Changed addresses split a shard

**How it showed.** Replica 0 restarted with two other addresses in `shards`, while the former replicas 1 and 2 ran and could not reach it. Two empty origins at the new addresses copied it and elected a leader.
Both majorities acknowledged writes, under one history ID.

**Cause.** A replica was its index, and each process took the addresses from its own settings. Two lists with one common entry have disjoint majorities.

**Options.** Refusing every changed list would have left no way to move a replica. Allowing one changed address at a time fails when two such edits follow each other, since nothing proves that the first is complete.

**Fix.** The shard [commits its members](../replica-changes.md), and a stored set prevails over the settings. An empty origin copies only a history whose newest set lists it.
A directory of an earlier release has no set, so it refuses to start with another list for its shard than its last.

**Test.** `ReplicaChangeTest.settingsWithTwoOtherAddressesFormNoSecondMajority` failed with two leaders. Two earlier forms of it showed no split: the empty origins copy nothing until the new list is confirmed, and replica 0 keeps following the former leader for as long as that reaches it.

**Cost.** A changed address in the settings no longer replaces a replica; `candor shard` does. The lines are counted with that feature.
