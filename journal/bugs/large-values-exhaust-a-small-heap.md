# Large values exhausted a small edge's heap

Suspected by a model that read the code, and reproduced by another.

**Symptom.** Plain reads of 530 KB values ended an edge with a heap of 192 MiB. Snapshots of 256 values of 1 MiB ended one with 256 MiB. After a first fix, a snapshot of 256 values of 530 KB still ended edges with 192 MiB and a full cache. Edges with 512 MiB, the documented minimum, survived.

**Cause.** In a heap below 512 MiB, ZGC gives such an array a page of 2 MiB, and an entry's weight counted only its length. The first fix counted the page in the cache and the pins, but not in waiting snapshots, whose eighth of the heap thus took half of it. Heap dumps showed that, and that the other holders had sizes that assumed the minimum heap, or no limit in bytes.

**Fix.** `HeapSize` counts the pages for each holder, and each has a fraction of the heap.

| Holder | Before | Now | Beyond it |
| --- | --- | --- | --- |
| Waiting snapshots | 1/8, without the pages or the entries of further attempts | 1/8 | 503 |
| Pinned versions | 32 MiB | also 1/16 | unpinned early |
| Answers for a full connection | 64 MiB | also 1/8 | refused |
| Queued copies | 16 MiB for each session of each shard | also 1/16 in all | a session that is behind starts again |
| Delayed copies | no limit | 1/32 | copied at once |
| Messages for the read thread | 65,536 of any size | also 1/8 | values are dropped, and asked for again |
| Messages for the socket thread | 8 MiB for each link | also 1/64 | the link counts as full |

**Test.** `LargeValuesIT`, `SmallHeapTest`, `WorkerThreadTest.valuesThatWaitForABlockedWorkerTakeAnEighthOfTheHeap` and `ReadRuleTest.waitingSnapshotsShareOneByteLimit`.

**Cost.** Below 2 GiB of heap, concurrent large snapshots are refused earlier; 192 MiB admit 12 fetched values of 530 KB. Each copied entry takes a few more hash table operations.
