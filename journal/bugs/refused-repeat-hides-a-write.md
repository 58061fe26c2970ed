# Behind a proxy that repeats requests, "nothing was written" was false

Found by a model that tested the clients and wrote none of them.

**Symptom.** nginx stood before two origins, and one was killed under load. Both clients threw `Unavailable` for writes that were stored: 2 to 11 of 32 calls.

**Cause.** nginx repeats an unanswered PUT at its next server. That one redirected to the dead origin, and the clients took the redirect, the refused connection after it, or a 503 with a `cause` as proof about the whole attempt.

**Fix.** An attempt that can take effect counts as unknown once any transient answer has arrived. Only a connection that was never made, or a probe, proves that nothing was written. Origins that forward to each other use no proxy, so they keep the former rule.

Sending writes as POST would have stopped only nginx's default. HAProxy can be told to repeat any method, and a browser repeats on a reused connection.

**Test.** `UnknownOutcomeTest.answerToARepeatDoesNotProveThatNothingWasWritten`, and the same cases in `session.test.ts`. Three tests asserted the wrong proof, and now assert the opposite or the narrower range: `no503ProvesThatNothingWasWritten` and `followsTheShardsTicksButNeverRetriesBeyondTheRetentionOfTheKey` in `SessionTest`, and the test of refusals in `session.test.ts`.

**Cost.** A write that running origins refuse for its whole timeout, as without a majority, usually ends as unknown and no longer as unavailable. So does one that meets a jump of its shard's ticks by over 2 minutes.

## Independent test

The tester is a model that wrote none of the change, and used real processes. Behind nginx, no stored write ended as unavailable. The changed tests now forbid the wrong proof, and others keep the cases without a connection or with only a probe.
