# A killed backup kept deleted values on disk

**Found by** a model that tested the operator's tools and wrote none of them.

**Symptom.** 50 hours after a delete, the value was still in `backup/*.sst`.

**Cause.** Only the next backup deleted the working directories.

**Fix.** Each start deletes them, and that of a killed restore.

**Test.** `ResourceLimitsIT.startDeletesTheFilesOfAKilledBackup`.

**Cost.** None.
