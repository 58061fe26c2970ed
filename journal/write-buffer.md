# The log is the memtable

## The problem

RocksDB's skip-list insert cost 2 to 4 us a key on each replica, inside the chain of about 27 serial commits that a storm of 47,000 keys is. With three replicas on one core,
that storm took 1.7 to 3.2 s. The roofline is one cache miss for a hash slot and a copy of 200 B, about 0.15 us, and sorting can wait until the storm has ended.

## The design

A commit's bytes are appended to a buffer, and indexed in a multi-version hash table (`WriteBuffer`). A snapshot is an entry count. A flush freezes the buffer, sorts the newest versions,
and ingests one table. RocksDB's own memtable and write-ahead log stay empty. The invariants are:

1. A commit and its log position enter one buffer, and become visible together. A table thus holds the position that it ends at.
2. A log is purged only after the table that covers it is ingested. A replica's checkpoint flushes first.
3. The database changes only by a flush, so one RocksDB snapshot serves all snapshots between two flushes.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Where the bytes live | One copy, outside the heap, and since 0.10.0 [the index too](bugs/bulk-load-exhausts-a-small-heap.md) | Keeping the commit's array, as the prototype did. Snapshots pin 3 s of commits, over 100 MB in a storm, and an origin may have a heap of 128 MiB. |
| Versions of a key | A slot for each key, and a chain of its versions | The prototype's bucket chains of all versions: a key that shares a bucket with the metadata record walks thousands of entries. |
| Scans | Each table is sorted when a scan reaches it, and extended later | The prototype copied every entry into a `TreeMap` for each step of loading the key index. A skip list would return to the commit path. |
| A single copy's log | Segments of checksummed records (`WriteAheadLog`) | RocksDB's log, with each commit as one value of a column family: it copies and flushes every byte twice. Ratis with one member costs its threads on every commit. Neither was built. |
| Answering a commit | After this replica has indexed it | The overlay that let a leader answer first (`PendingSnapshot`). Building it cost more than indexing does, so it is deleted. |
| A flush that fails | Writes are refused until a retry succeeds | Continuing: the log would take the space that the flush needs, and the buffer all memory. |

Store format 7 marks the single copy's log, which an earlier release would not read.

## What went wrong on the way

- **An idle shard would have kept deleted values forever.** Its last snapshot is a buffer with the delete, over a RocksDB snapshot from before it. A commit without writes now renews
  that snapshot, and the daily compaction waits up to 5 s for those from before its flush.
- **A leftover table can be a hard link to a live one,** because RocksDB links an ingested file and then removes its first name. Opening it for writing would truncate the live table.
- **`SstFileWriter` evicts what it writes from the page cache,** and Java has no setter for that. The table is read back, which also verifies it before the log is purged.
- **Ingestion ignores RocksDB's write stalls,** so the store counts level-0 tables itself, and holds back batches.
- A first draft let a log begin at index 2 when the database had no chain. A MANIFEST that had lost the chain's first record then opened without its older tables.
- A failed append no longer reopens the store, since the retry begins a new segment. A pending `accept-loss` therefore takes effect once the disk works, where it used to need a second call.

## Measurements

One shard with TLS, 1.25 million keys, 3,900 writes and 400 reads a second, and twelve storms of 47,000 keys, 4 s apart. The three replicas share one hardware thread of a host with a load of 40 to 60,
and have run for 30 s. Each build ran three times, alternately. Other work inflates all CPU times, so only the ratios mean much.

| Build | Storm acknowledged, median, s | Worst of 12, s | Write p50, ms | Write p99, ms |
| --- | --- | --- | --- | --- |
| 0.7.0 | 2.33, 2.36, 2.11 | 2.71, 3.47, 3.41 | 105, 113, 87 | 296, 636, 745 |
| The write buffer alone | 1.69, 1.68, 1.50 | 2.58, 2.39, 2.53 | 49, 49, 55 | 295, 260, 426 |
| Also [batches without objects](batch-path.md), and prefetching | 1.15, 1.26, 1.09 | 1.60, 1.93, 2.08 | 33, 37, 38 | 175, 178, 246 |

**The target of 1 s, worst of 12, is missed.** The steady load alone takes about 0.8 of that thread, and the compiler took 0.18 in these runs. With two threads, the buffer alone gave 0.93 and 0.95 s, worst of 6, and a write p99 of 36 and 46 ms.

The buffer postpones work, and saves none: loading 1.25 million new keys into new processes cost 49 or 50 us a key over three replicas, against 47 to 50 before, and 41 to 45 in the last row.

Prefetching loads 32 slots or records in independent loops before it uses them. In one profile of each build under storms of 470,000 keys, indexing fell from 3.6% to 1.8% of the samples. The flush threads fell
from 8.4 and 8.6 us a key to 6.4 and 5.9, over three replicas. Compacting after 12 tables instead of 8 offsets the smaller tables, and was not measured alone.

Four storms of 470,000 keys, 4 s apart, are one shard's part of storms of 30 million. On two threads, in six runs, they refused none of about 6,300 reads, and the write p99 was 86 to 136 ms.
They took up to 17 s, and some batches were repeated after 503. The whole origin cost 25 to 36 us a key over three replicas, fixed costs included, so **the target of 5 us is missed.** The flush is a quarter of that, and compaction a sixth.

## Not built

| Option | Why |
| --- | --- |
| Compressing while the previous entry replicates | A commit is built only after the previous one is sealed, so there is nothing to overlap with. Zstandard is about 3% of a storm's samples. |
| Passing a fragment's array without copies | Those copies are about 1% of the samples. |
| Sending entries to the second follower in groups | It would save an estimated tenth of a steady shard's CPU time, but the faster of two followers hides the other's pauses. |

The fixed cost of a commit is unchanged. In a steady profile of three replicas, the followers' receiving threads take 23% of the samples, the log writers 12%, the appenders 8% and applying 6%.
No call in them exceeds `fdatasync`'s 5.5%. The three processes switch threads 6,300 times a second, for 100 commits.

Only batches wait for compactions. Single-key writes or PostgreSQL rows that outpace them for long would let level 0 grow, which slows reads; that was not tested.
