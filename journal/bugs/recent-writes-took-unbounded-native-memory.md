# The writes of the last 3 s took unbounded native memory

**Found by** a model that tested the project's known issues and wrote none of the code.

**How it showed.** With values of 1 MB at 145 MB/s, a leader of three replicas used 1,258 MiB beside its heap, where the manual allows 1,024.

**Cause.** Each snapshot of the last 3 s kept its write buffers. By reading, a running scan also kept every snapshot that was added after its start.

**Fix.** A replaced snapshot also expires after 128 MiB of further writes. A read keeps only the snapshots that it was given. The same load then peaked at 627 MiB, with 3,637 writes against 3,590 (one run each).

**Tests.** `SnapshotHistoryTest`, and `RocksStoreTest.snapshotsCountTheWrittenBytesAcrossFlushes`.

**Cost.** Above about 130 MB/s, the history is shorter than the second that an edge may ask for, so snapshots of changing keys start again more often. That was not measured.

**Independent test.** A model that wrote none of the fix read 1,651 snapshots of two changing keys during a load of 115 MB/s. None was refused or inconsistent. That is below the rate at which the history is shorter than a second.
