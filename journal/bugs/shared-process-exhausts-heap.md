# Slow readers ended a process with several edges

**Found by** a model that tested streams and overload, and wrote none of the code.

**How it showed.** Slow readers of large snapshots ended 16 edges that shared 640 MiB, within a minute. At one edge they got 503.

**Cause.** Each edge took its limits as fractions of the whole heap.

**Fix.** `HeapShare` lists an edge's fractions, and `NodeHost` divides them by its node count. A part is at least 4 MiB, so that a packed process still serves the largest value. The warning about `edge.cache_size` is gone, since entries now keep to their part.

**Tests.** `SmallHeapIT.edgesOfOneProcessDivideItsHeap` and `HeapSizeTest`.

**Cost.** An edge of a shared process refuses a snapshot that exceeds its part, even while the others are idle.

**Later.** The fractions [added up to more than 1](memory-limits-exceeded-the-heap.md), and the connection limit and send buffers were not divided.

## Independent test

A model that wrote none of the fix compared 16 edges in one process with 0.10.0. Pages of up to 1.9 MB, the largest value and a watch of 2 MB were served as before. The cost showed as follows:

| Heap | Served or stored by 0.10.0, and no longer |
| --- | --- |
| The default of `cluster up`, 2,944 MiB | A snapshot of 16 values of 1 MB gets 503; one of 8 is served. |
| 500 MiB | A snapshot of 3 such values gets 503, and their watch stays stale. A page of 3 MB is fetched for each read. |

With the default heap, each of the 16 edges also warns that `pages.cache_size` is limited to 61 MiB.
