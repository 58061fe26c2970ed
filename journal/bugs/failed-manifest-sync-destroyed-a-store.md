# One failed sync of the MANIFEST destroyed a single copy

**Found by** a model that read RocksDB's source, and confirmed by one that injected the error. Neither wrote the store.

**How it showed.** After one EIO in a routine flush, every start failed with "is damaged: ... 000016.sst: No such file", although the disk had lost nothing.

**Cause.** An ingestion syncs the MANIFEST twice, and the second record lists the table. If that sync fails, RocksDB unlinks the table, but the record stays in the file. `RocksDatabase.ingest` then deleted the other link.

| Option | Outcome |
| --- | --- |
| RocksDB's best-efforts recovery, and a replay of the log | Not built. It also drops tables that are really lost, and deletes the later ones. |
| Keep the table of each failed attempt | Not built. A retry every 2 s would fill the disk. |
| Ingest the same file until that succeeds, and link it again at a start (chosen) | One file serves every record that a failed attempt left. |

**Fix.** As chosen. A start takes the missing name from RocksDB's error. The MANIFEST has the table's unique ID, so RocksDB refuses any other leftover, and the link is then removed. Replicas open their stores in the same way.

**Tests.** `SingleCopyCrashTest.failedSyncOfTheManifestLosesNoCommit` fails the real `fsync`. `leftoverOfAnotherIngestionReplacesNoMissingTable` covers a wrong file of the same size.

**Cost.** A table of up to one buffer stays on the disk while flushes fail. A store that 0.10.0 has already left in this state still needs its backup.

## Independent test

A model that wrote none of the fix failed that sync on a single copy, and on all three replicas at once, each on its own ext4 file system. It cut the power during EIO, during ENOSPC, and 8 s after an EIO had ended. Every start succeeded, and about 100 acknowledged values of 500 KB were intact each time.
