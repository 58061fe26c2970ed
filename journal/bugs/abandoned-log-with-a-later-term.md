# An abandoned log with a later term replaced the current one

**Found by** a model that fixed [reused terms](reused-raft-term.md) and named the case; another ran it.

**How it showed.** All hosts rebooted with clocks a day ahead, and took writes. They rebooted again with right clocks, on earlier disks, and took other writes. Then one replica returned on its abandoned directory.
It won an election and stopped the shard. If its log had been purged, it sent its snapshot, and the acknowledged writes were on no replica.

**Cause.** The first term after a reboot of all hosts comes from the wall clock, so the abandoned log had the later one.

**Fix.** Every majority has a voter of each election. A starting replica whose last entry has a later term than a majority of recovered replicas is therefore of a history that they have forgotten. It takes no part, and says so in `/status`.
If its host's memory lacks that term too, it waits for all reports. The memory now gets a leader's term before the first entry, so an ordinary restart never waits for that.

A model that attacked this fix restarted one more follower, which took the later term from the returning replica's report. The rule therefore also holds if a majority has no entry of that term's jump, one of them is current, and no host remembers such an entry.
A rejected vote request also copied the disk's term into the memory, after which one report sufficed; `RecoveryGateTest.rejectedCallDoesNotMakeTheMemoryCoverAnotherDisk` covers that.

**Tests.** `AbandonedLogTest.abandonedLogWithALaterTermDisturbsNoRunningShard` and `abandonedLogWithALaterTermWinsNothingBesideARunningLeader`.

**Cost.** With that second restart, the shard can stop until the returning replica gets its current directory or an empty one; `RecoveryGateTest.rebootedReplicaFollowsItsLeaderBesideAnAbandonedDirectory` is expected to fail.

## If all others restart with it: its snapshot

Replicas that have not recovered prove nothing: two old disks beside the current one report the same earlier terms, and there the later term must win. So the abandoned log wins the election.
Its appends were refused, but its snapshot replaced the other directories, and an acknowledged write was 404 on all three.

**Fix.** A follower lets Ratis store the last chunk of a snapshot as if more followed, and compares the received epoch chain with its own store (`StoredHistory`). If the chain lacks the follower's last epoch or some of its writes,
the follower deletes the transfer, refuses that leader, and says so in `/status`. This also keeps the files of a current directory that returns after the others continued from older disks.

**Test.** `AbandonedLogTest.snapshotOfAnAbandonedLogReplacesNoAcknowledgedWrite` and `StoredHistoryTest`.

**Cost.** The shard has no service until the returning replica gets its current directory or an empty one. A diverged follower is no longer repaired by a snapshot, even if its own epochs had no writes. Each received snapshot is opened once more.

## What remained

The abandoned log still won the election, and served if the other members of its majority were abandoned or empty too.
A chain also proved nothing if the abandoned history had accepted a loss, or had 32 further epochs at ticks above the follower's. After a power loss, a follower compared without its last two entries.

The first version compared the tick of the acceptance too. A model showed that a healthy follower, stopped across a second `accept-loss`, then refused its leader's snapshot, so that was removed; see `StoredHistoryTest.copyPrecedesAnAcceptedLossWhoseTickLacksTheDowntime`.

[Branch lists](../forks.md) closed these cases, and replaced the first fix above. The comparison of snapshots stays.
