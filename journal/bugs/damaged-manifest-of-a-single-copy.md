# A single copy with a damaged MANIFEST deleted an intact table

**Found by** a model that tested origins and wrote none of the code.

**How it showed.** After one flipped bit in the MANIFEST record of the last flush, the origin started, deleted that flush's table, and answered 404 for its keys.

**Cause.** The start compared only the last sequence number, which the newer write-ahead log supplied. A missing older log left the same kind of gap.

**Fix.** Each durable batch replaces its predecessor's key in a `WriteChain`, so any gap leaves a key behind. The store is opened read-only and checked before RocksDB
may delete a file. RocksDB's own numbers cannot prove this: the MANIFEST's last sequence number counts unflushed batches, and a compaction zeroes those of tables.
A store of an earlier release gets its chain at its first start, and is covered from then on.

**Test.** `IncompleteStoreTest`.

**Cost.** Two small records in each commit of a single copy. Its start reads the write-ahead log twice.
