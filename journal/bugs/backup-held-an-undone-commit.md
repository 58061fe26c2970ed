# A backup held a commit that was undone

**Found by** a model that read the code; another reproduced it on real processes, with a sync of 9 s.

**Symptom.** A batch got 504, and the shard went on serving the old value. A backup that had waited behind the same sync succeeded, and served the batch's value after a restore.

**Cause.** The store has a commit before the leader decides whether it was too slow. The checkpoint fell between the commit and its inverse.

**Fix.** An inverse records its tick. A backup waits until the live store shows that its last writes were sealed, and gets 503 `backup_failed` if they were undone. Both facts are in the store, so followers use the same check.

**Tests.** `SingleCopyStoreTest.backupWithAnUndoneCommitFails`, `SequencerTest.laterStoreTellsTheOutcomeOfACopiedCommit`.

**Cost.** A backup waits for one more commit: about 250 ms at most on an idle shard.
