# A test awaited a step-down that came only by chance

**Found by** CI.

**How it showed.** `RatisGuardTest.followerDoesNotConfirmARepeatedEntryThatItHasOnlyCached` timed out. With 24 copies side by side, none had ended after 25 s. No write was acknowledged.

**Cause.** The test pauses the supervisor, so its failed follower refuses appends and keeps answering probes. A probe that is answered during a call counts as a response, which protects a follower with a slow disk.
The leader therefore stepped down only if no probe met a call for a whole timeout. Outside the test, the supervisor closes that follower.

**Fix.** The test awaits 20 further calls, or the end of the write, and then cuts the link. Its assertion is unchanged.

**Test.** It passed 16 times side by side, and failed 3 of 3 times without the check that it covers.

**Cost.** None.
