# A commit threw if its failure had closed the Raft log

**Found by** a full test run on a loaded machine: `RatisGuardTest.leaderRestartsIfItCannotApplyItsCommit` failed once.

**Cause.** After a commit, the leader reads its log's bounds. If the entry could not be applied, Ratis may have closed the log by then, and the read threw `IllegalStateException`.

**Fix.** That commit now ends with an unknown outcome, like any other that was not replicated. It is not acknowledged.

**Test.** The same one, which does not force this order.
