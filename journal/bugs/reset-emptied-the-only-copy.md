# The manual's recovery emptied the only copy of a write

**Found by** a model that compared Candor with the faults of Ratis, and wrote none of it.

**How it showed.** Two of five replicas survived, and one had the last acknowledged write. The manual kept the one with the highest `applied_index`, and emptied the other. The survivor without the write had the higher index in 3 of 5 runs, and an equal one in 2.

**Cause.** A restarted replica leaves two entries unapplied, so `applied_index` does not order the logs. Any selection by hand also made one mistake permanent.

**Fix.** The procedure selects nothing and deletes nothing: every survivor is reset. They derive one history ID from the former ID and the new list, and `RecoveryGate` then elects only the longest log.
A repeated command used to hash its own result, which split the survivors. The former ID now stays in `adopted_from` until the next start.
For a list that cannot hold every survivor, `/status` has `log_position`.

**Test.** `RecoveryProcedureTest.resetOfAllSurvivorsKeepsTheWriteThatOnlyOneHas`.

**Cost.** One field in `/status`, and one in `shard.properties`.
