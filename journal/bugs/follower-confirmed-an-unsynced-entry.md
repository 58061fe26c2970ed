# A follower confirmed an entry that its disk had refused

**Found by** a model that wrote none of the code, from reading; the model that fixed it found the first case.

**How it showed.** In a test with real Ratis servers, a follower's write failed, the leader repeated the append before the follower had restarted, and the commit was acknowledged with one copy.
The second case was not reproduced: after a failed sync, Linux marks the pages as clean, so the restarted replica reads the entry from the cache and its own sync writes nothing.

**Cause.** Ratis skips the entries that its cache holds, and reports success. The start synced the log without writing it.

**Fix.** An append succeeds only if the log has not failed and is synced up to its last entry. Each start writes the open segment again before it syncs it.

**Test.** `RatisGuardTest.followerDoesNotConfirmARepeatedEntryThatItHasOnlyCached`, `LogSegmentsTest.openSegmentIsWrittenAgainBeforeItIsSynced`.

**Cost.** Up to 16 MiB are written at each start.
