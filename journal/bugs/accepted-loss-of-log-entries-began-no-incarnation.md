# Accepting the loss of log entries began no incarnation

**Found by** a model that attacked the fix for [two emptied replicas](rebuild-discarded-the-only-copy.md) and wrote none of it.

**How it showed.** Three replicas restarted on old disks, and `accept-loss` succeeded. An edge then served a lower version than before, or, if an edge had seen the lost write, the shard stayed `rolled_back`.

**Cause.** The command only allowed an election. The new leader did not know of it.

**Fix.** Each replica keeps the term of the accepted loss in its tmpfs file, and none lowers its bound before all report that term. The next epoch begins an incarnation and stores the term, so that later leaders do not repeat it.

**Test.** `OriginNodeTest.lossThatWasAcceptedBeforeTheElectionBeginsOneIncarnation`, `ReplicaRepairTest.twoEmptiedReplicasElectNoLeaderUntilTheLossIsAccepted`.

**Cost.** None.
