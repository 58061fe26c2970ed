# One damaged MANIFEST turned a shard's keys into 404

**Found by** two models that tested origins and quorums and wrote none of the code.

**How it showed.** One replica of three restarted with a flipped bit in its snapshot's MANIFEST, a truncated one, or no CURRENT. It became ready,
led, and answered 404 for 200 of 200 acknowledged keys. Its snapshots and backups spread the loss.

**Cause.** RocksDB takes an incomplete MANIFEST record for the end of the file, and created an empty database without CURRENT. The replica
took its log position from the name of the snapshot's directory.

**Fix.** A checkpoint is complete only if its MANIFEST lists every table in its directory. That is checked, read-only, when a checkpoint is created,
loaded, sent or restored. The check at creation also finds a MANIFEST that was damaged under a running store. A snapshot must also hold the log position that
names it. Neither check needs a new file, so both apply to the snapshots and backups of earlier releases.

**Tests.** `ReplicaRepairTest.replicaWithADamagedManifestIsRebuilt`, `IncompleteStoreTest.manifestThatIsDamagedWhileOpenGivesNoBackup`.

**Cost.** One more read-only open for each checkpoint, and two for each start.
