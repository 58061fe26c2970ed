# Writes of old disks were dropped without `accept-loss` if the witness's ticks were ahead

**Found by** a model that read the [previous fix](fork-omitted-the-current-epoch.md); another ran it.

**How it showed.** Replicas ran with clocks 10 minutes ahead, and another shard saw a write. With right clocks they started on copies, acknowledged a write, and rebooted. The other shard then revealed the rollback.
Back on their current directories they served without that write, and without `accept-loss`. An accepted loss on any shard moves the ticks ahead too.

**Cause.** The leader took the first epoch after the witness's tick for the fork. The copies' earlier epochs had lower ticks, so their writes seemed to precede it. The copies alone cannot tell where they forked.

**Fix.** The current directory can. While its shard is rolled back, each replica keeps the epoch and count of its last write in its tmpfs file. The next start discards that memory only if the chain of its directory has this position.

A model that attacked this fix rebooted the hosts into the fast clock, so the current directories also had the later Raft term, and reached every remembered bound. The start now raises its bounds beyond such a log.

It also found a regression: the barrier with which a PostgreSQL session begins passed for a write, so the current directories needed `accept-loss` although nobody had written. An epoch now counts only if its write count rose too; see `StoredHistoryTest.commitWithoutChangedKeysIsNoLastWrite`.

**Test.** `RecoveryGateTest.laterTermHidesNoWriteOfARolledBackStore`, `LateWitnessTest.hostsRememberTheCopiesOnlyIfThoseTookAWrite` with a witness that is ahead, and `StoredHistoryTest`.

**Cost.** That start answers no replica until it has replayed its log. The memory is also kept on an empty directory, or if the replica stopped before it had caught up with the rolled-back leader; if most replicas keep it, the shard needs `accept-loss`.
