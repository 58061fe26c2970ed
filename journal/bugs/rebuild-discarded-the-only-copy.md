# A rebuild deleted the only copy of a write

**Found by** a model that tested quorums and wrote none of the code.

**How it showed.** One replica of three lagged, and the leader lost its disk. The third had a flipped bit in an unrelated entry and had rebooted; it deleted its files, and the shard served the old value.
Two emptied replicas did the same although both hosts remembered the write.

**Cause.** After a reboot, any peer with a log justified the rebuild. The reports of all peers replaced a higher remembered bound.

**Fix.** `DamageRepair` reads the last position from the damaged files. It deletes them if a majority of the others is current, or if a peer's log reaches that position and the remembered bound.
Without a remembered bound, all must answer; if the log's end is unreadable, a majority must also show no sign of a lost disk. If such a majority lacks only the last two entries, which a power loss leaves uncommitted, it rebuilds and keeps the files.
Emptied replicas keep their synced entry, and one without memory takes its peers'. If a majority then waits for an entry that no log holds, they report `rolled_back` until an operator accepts the loss.

**Test.** `DamageRepairTest`; `ReplicaRepairTest.rebootedReplicaKeepsADamagedLogWithTheOnlyCopyOfAWrite` and `twoEmptiedReplicasElectNoLeaderUntilTheLossIsAccepted`.

**Cost.** After two disk faults of three, the shard can wait for an operator although the missing entry held no write. If both hosts also rebooted, nothing can tell that an entry is missing, except an edge that saw it.
