# A suspend extended the lifetimes of pages

Found by a model that tested the whole stack and wrote none of it.

**Symptom.** After its machine was suspended for 25 s, an edge served a page with `max-age=15` at an age of 27 s.

**Cause.** A node's clock jumps by 7 s for a suspend of any length, which is enough for leases only.

**Fix.** The clock also sums the time that its jumps left out. When that sum grows, the edge drops its pages, and a render in progress adds it to its age. A page that took 7 s to arrive from another edge is discarded.
A longer jump was rejected: a wrong wall clock would move the ticks of all shards, and the region's membership clock, for good.

**Test.** `PageExpiryTest` and `RenderSharingTest.pageThatMayHaveWaitedThroughASuspendIsNotUsed`.

**Cost.** A forward step of the wall clock by over 7 s also empties that edge's page cache.
