# An answer that arrived before the join stayed cached

**Symptom.** Before the release, simulator seed 20041 broke freshness, causal order, consistent page and no resurrection. A restarted edge kept answering 404 for two keys that had been created.

**Cause.** A loop caches an answer that no fetch awaits, if the version's tick is at most the received tick. Before the join both are 0 for a key that was never written.
The entry was indexed as valid, and the join then made it current through ticks that the edge had never received.

**Fix.** `PendingInstalls` caches nothing before the join. `ReadLoopTest.answerBeforeTheJoinIsNotCached` and that seed failed before.
