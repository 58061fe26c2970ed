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

**Cost.** With that second restart, the shard can stop until the returning replica gets its current directory or an empty one.

## If all others restart with it (open)

Replicas that have not recovered prove nothing: two old disks beside the current one report the same earlier terms, and there the later term must win. Only the branch point tells the cases apart, and a purged log no longer has it.
No rule on today's reports can fix that. Left to try: a replica compares its position with the epoch chain in a received snapshot before it installs that.
A running edge or another shard reports the loss as a rollback.

**Test.** `AbandonedLogTest.abandonedLogWithALaterTermLosesTheElectionAfterAPowerLoss`, which is expected to fail.
