# A transaction did not follow an interrupted write

**Found by** a model that read the client and wrote none of it; another reproduced it behind a delaying proxy.

**How it showed.** A thread was interrupted in a write, and then called `declareDependencies`. Snapshots showed the transaction's row beside the value that the delayed write later replaced.

**Cause.** The interrupt ended the wait for the write's last possible tick. The origin took that future tick for an invalid dependency, and ordered the transaction only after the versions issued so far.

**Fix.** `getVersions()`, which `declareDependencies` uses, waits for that tick and keeps the interrupt status. Waiting at the origin would have stalled the shard's stream for every reader.

**Test.** `UnknownOutcomeTest.interruptedWriteExportsItsFenceOnlyOnceThatTickHasPassed`.

**Cost.** Those two calls can block for one attempt timeout after an interrupted write.
