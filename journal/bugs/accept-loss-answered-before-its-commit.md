# `accept-loss` succeeded before its commit

**Found by** a model that read the code; another reproduced it with a slow disk and SIGKILL.

**Symptom.** The command exited with 0, and after a restart the shard was refused again.

**Cause.** The answer followed the decision to begin a new incarnation, not its commit.

**Fix.** The answer waits until a replica serves, and is 504 after 8 s.

**Test.** `ResourceLimitsIT.acceptLossSucceedsOnlyOnceItIsDurable`.

**Cost.** If a replicated shard needs the command twice, the first run exits with 1.
