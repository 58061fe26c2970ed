# Pipelined reads of large values exhausted an edge's heap

**Found by** a model that tested the memory limits and wrote none of them.

**How it showed.** An edge of 256 MiB held 51 values of 900 KB for its region. 100 connections each pipelined 200 reads of them. The edge ended with `OutOfMemoryError` in one of five runs, and in one of two with only the first part of the fix.

**Cause.** An HTTP loop copied each value from the slot log, only to find it too large and delegate the read. The control thread copied it again, and its reply waited in the busy loop's queue, outside every budget. The cache had evicted such a copy by then, so the next read made another.

**Fix.** The loop checks a record's size before it copies. `ReplyBudget` counts the large bodies of waiting replies, each once, and refuses further ones at 1/8 of the heap. The first part took a mixed overload from 2,265 stalled allocations to 9. With both, the edge survived six of six runs, which are too few to prove the fix alone.

**Tests.** In `ReadLoopTest`, `largeVersionInASlotLogIsDelegatedWithoutACopy` and `largeRepliesThatTheLoopHasNotTakenAreLimitedAndSharedBodiesCountOnce`.

**Cost.** A read that misses the cache searches the log's index twice, once that log has had a record of 4 KiB.

**What remains.** A holder's loop still copies a large value to find that no datagram can carry it. That copy is garbage at once.
