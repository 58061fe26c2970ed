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
| Where the bytes live | One copy, outside the heap | Keeping the commit's array, as the prototype did. Snapshots pin 3 s of commits, over 100 MB in a storm, and an origin may have a heap of 128 MiB. |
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
