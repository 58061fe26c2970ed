# Concurrent snapshots of one value each count its body

**Found by** a model that tested the limits of an edge's heap and wrote none of them.

**How it showed.** Of 200 concurrent snapshots of one 600 KB value at a 512 MiB edge, 60 to 89 got 503 `overloaded`. Plain reads were all served.

**Cause.** `PendingRead` added an entry's weight for each read, although they shared it. The budget fell from 256 MiB to 1/8 of the heap, so that
snapshots cannot exhaust a small one.

**Fix.** `EntryBudget` counts an entry once, until the last read releases it.

**Tests.** `ConcurrentSnapshotsTest.snapshotsOfOneLargeValueAreAllServed`.

**Cost.** A hash table entry for each fetched key of a waiting snapshot.
