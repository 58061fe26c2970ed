# A full disk stopped reads at edges

**Found by** two models that tested origins and edges, and wrote none of their code.

**Symptom.** With a single copy's disk full, an edge that started, or that caught up with another shard, refused every key of the full shard.

**Cause.** Only a commit raised the tick ceiling, so the shard's ticks stopped, and the edge's floor passed them.

**Fix.** While commits fail, the ceiling rises by renaming an empty file and syncing its directory. A tick is sealed only after that, and every load of the shard's counters takes the
higher of the two ceilings. A restart thus begins above every published tick, whatever the clock does and however far another shard's ticks jump.

Two other designs were rejected by argument. A stamp cannot stand in for the tick at the edge, since the shard could later write below the floor. Overwriting a preallocated record needs new data blocks on a copy-on-write file system.

**Limit.** If even the rename fails, as on a read-only file system, the [ticks stop](read-only-disk-stops-ticks.md), and such an edge refuses.

**Tests.** `SequencerTest.fullDiskSealsOnlyReservedTicks`, `SingleCopyStoreTest.reservedTickSurvivesARestartAndNeverFalls`, `ResourceLimitsIT.ticksAdvanceDuringADiskErrorAndWritesResumeAfterIt`.

**Cost.** While commits fail, a rename and a sync of the directory for each rise of the ceiling.
