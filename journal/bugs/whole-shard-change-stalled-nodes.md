# A change of every key ID, or a huge batch, stalled nodes

**Found by** a model that studied the code and wrote none of it. A withheld table or a new collection of over 30,000 rows invalidates every ID of its shard.

**How it showed.** The first row is from real processes, and the others from the classes alone, on a busy machine.

| Site | Load | Before | Fix |
| --- | --- | --- | --- |
| `KeyIds` and the commit held six copies of the IDs | A new collection beside 8 million keys, in 256 MiB | The origin ran out of heap | Two copies |
| `SentVersions` recorded each replaced version | 1.25 million IDs, all sent to 30 regions | 4.1 s of the mesh thread, and 313 MB | It forgets what was sent at a delta of over 2^19 IDs |
| `SlotLog` probed each ID | 64 shards of 1.25 million IDs, with 20,000 records each | 1.9 s of the control thread | It scans its own index if that is much smaller |
| `PushFilter` visited each line for each region | 1.2 million lines, and 30 regions that have read a quarter of them | 1.2 s of the mesh thread | A tick offers at most 65,536 values |

With the recommended 2 GiB and 12.5 million keys, ten times the recommended number, the first case refused no read before the fix, and delayed writes by 0.6 s.

**Rejected.** A marker for "every ID" in the change log would take no memory, but a leader of an earlier release would ignore it, and repair a gap without those invalidations.

**Not changed.** During a placement change, the mesh thread places each line of a batch up to three times. One pass over 1.2 million lines took 0.15 s, so together they stay within half a lease. `GroupCommit.collectKeys`, which the study also named, no longer exists.

**Tests.** `RecordWriterTest.invalidationOfAWholeShardCopiesItsIdsTwice`, `SentVersionsTest`, `SlotLogTest.deltaOfAWholeShardClosesItsRecordsWithoutAProbeForEachId` and `PushSelectionTest.veryLargeBatchOffersALimitedNumberOfKeysAndLeavesRoomForABurst`.

**Cost.** After such a delta, repeats of earlier versions have the owner's label. The later keys of a huge batch are requested instead of pushed, and do not count as skipped pushes.

**What remains.** The commit still takes 8 B of heap for each ID. An edge that holds 300,000 records of a shard needs 84 ms to close them, in one step.
