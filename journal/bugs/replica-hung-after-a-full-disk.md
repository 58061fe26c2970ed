# A replica hung after its disk was full

**Found by** one run of a full-disk scenario on busy cores, in which a replica ignored SIGTERM for 40 s. There was no thread dump, and six repeats passed.

**Cause,** from reading Ratis and then reproduced. After a failed flush the store refuses the next entry. The state machine wakes the supervisor and then throws.
If the supervisor closes the server first, Ratis joins its applying thread, which may stop only at the commit index. The exception then puts that thread in a state in which it applies nothing, so it spins forever.
The replica neither restarted nor stopped. We cannot prove that this was the observed hang.

**Fix.** Closing sets Ratis's stop index to -1 first. The store is rebuilt from the log at each start, so unapplied entries cost nothing.

| Option | Why not |
| --- | --- |
| Wake the supervisor after the exception | It also polls, and SIGTERM can come at any time. |
| Skip entries after a failure instead of throwing | Ratis's own write of `raft-meta.conf` and the reload of a snapshot fail in the same way. A skipped entry would also count as applied. |

**Test.** `RatisGuardTest.replicaRestartsIfApplyingFailsWhileItCloses` hung before the fix, with the applying thread running in its loop.

**Cost.** Four more private fields of Ratis, and 22 lines added.
