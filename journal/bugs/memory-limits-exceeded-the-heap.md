# A node's memory limits added up to more than its heap

**Found by** a model that studied the code and wrote none of it.

**How it showed.** By addition: an edge's limits came to 1.8 heaps, and an origin's to over 1.5. No run filled all of them at once.
The network buffers were run: 6,000 stalled readers ended 16 edges in a process of 256 MiB, with "Cannot reserve 60267 bytes of direct buffer memory".

**Cause.** Each holder took its own fraction. Each port allowed as many connections as all direct memory holds, and each node's mesh 128 MiB more. Three queues counted entries, and not bytes.

**Fix.** `HeapShare` lists the holders of both roles. Each has a reserved part, and borrows the rest of its former limit from its node's `HeapPool`, which it does not access below that part. An edge's table adds up to 86%, and an origin's to 97%.
`DirectMemoryShare` gives client connections 3/4 of the network buffers, and congested mesh connections 1/8. The nodes of a process share both.
Fill requests at a leader, fetched versions that await the control thread, and access log lines have shares too.

A batch counts 3.25 times its weight. That is the live heap of a leader of three replicas, in two sizes: 371 MiB for a weight of 114, and 250 for 78.

**Rejected.** Fixed fractions that add up to less than 1 would halve most documented limits, although one kind of buffer rarely fills beside another.
Dividing the connections would leave each of 191 edges in 16 GiB with 257, even while the others are idle. A pool for the whole process would keep what a stopped node had borrowed.

**What failed.** A test with 2,400 stalled readers passed without the fix. The test now counts the admitted connections.

**Tests.** `HeapSizeTest`, `SmallHeapIT.edgesOfOneProcessShareItsConnectionLimit`, `SendBufferTest`, `RequestLimitTest` and `JsonLinesFileTest`. `allSharesTogetherFitTheHeap` now fills the budgets of one role, since no node has both. The limit on fetched versions has no test.

**Cost.** The default connection limit is a quarter lower. The key index has 1/8 of the heap, not 1/4, and an inverse 1/64, not 1/32. Pages have 1/8, plus what `edge.cache_size` leaves. Two kinds of buffer cannot both reach their limits.

**What remains.** Fixed limits are outside the table: an edge's log of deltas, its reassembly, purges and page queries (76 MiB), and an origin's write queues and ticks of changed keys. So is a `transaction_buffer` above 1/16 of the heap. An origin's table leaves its collector almost nothing.

**Independent test.** A model that wrote none of the fix loaded two edges of 256 MiB for 25 s with stalled readers, pipelines, watches, snapshots and slow pages at once, beside batches and a paused third edge. Neither exited in four runs, and the pool's free part was the same before and after. They timed reads out for up to 17 s afterwards, which led to [a holder outside the table](large-replies-exhausted-the-heap.md). With the first part of its fix, it was 10 s on three busy cores.
Snapshots of 5 to 45 MB were served or refused as in 0.11.0. `nodesOfAProcessDivideEachShare` had lost its small heap, which a second test now covers. The idempotency test's doubled constant is the same 1/8 of the heap. An origin's budgets were not filled together.
