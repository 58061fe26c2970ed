# A new watch was stale before its first snapshot

Found by a model that tested the watches and wrote none of them.

**Symptom.** With `push: never` and a round trip of 400 ms to the origin, a new watch at a healthy edge got `stale`, and its first snapshot 60 ms later.

**Cause.** A new group took the lease's stamp as that of a snapshot which it did not have. That stamp expired during the first fill.

**Fix.** Until its first snapshot, a group is stale only if a lease lapses or its read is refused.

**Test.** `WatchLoopTest.watchIsNotStaleWhileItsFirstReadRunsUnderALiveLease`.

**Cost.** None.
