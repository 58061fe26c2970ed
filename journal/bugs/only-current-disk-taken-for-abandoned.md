# The only current directory was taken for an abandoned one

**Found by** a model that tested storage and wrote none of it.

**How it showed.** After a cold start, one replica was paused before the first election. The other two took writes and rebooted, one on an empty disk. The replica with the writes called its log abandoned, and no leader was elected.

**Cause.** The [rule against abandoned logs](abandoned-log-with-a-later-term.md) took any current replica for proof that the shard had continued. A replica is current as soon as it has recovered, before any election.

**Fix.** A report says whether its sender has had a leader since it recovered without its memory. Otherwise it proves nothing.

**Test.** `RecoveryGateTest.onlyCurrentDiskRecoversBesideAReplicaThatMissedTheFirstElection`.

**Cost.** One more byte in a report, which earlier versions ignore.

## If that replica had a leader earlier (open)

It must keep running while both others reboot, be cut off between their recovery and their election, and then see both reboot again, one without its disk. Its report and the empty one's are then the same as beside an abandoned directory, which would serve replaced values if it won.
So the shard stops. Restart all three with an empty `replication.memory_dir`.

**Test.** `onlyCurrentDiskRecoversBesideAReplicaThatMissedALaterElection`, which is expected to fail.
