# Large watches exceeded their own loop's budget

**Found by** a model that reviewed the limits of the read path and wrote none of it.

**Symptom.** 24 watches shared 4,095 prices, of which one changed each second. In 15 s they got 116 `stale` events with the cause `overloaded`, and as many whole snapshots: 44 MB in place of 0.2.

**Cause.** `WatchLoop` started up to 256 reads of up to 4,096 keys each, and a loop refuses reads once 32,768 keys wait.

**Fix.** Each queue of watches is limited to 8,192 keys in progress. Watches of over 32 keys have their own queues, so that two slow ones delay no small watch.

**Test.** `WatchLoopTest.readsOfLargeWatchesAreLimitedByTheirKeysAndDelayNoSmallOne`.

## Independent test

A model that wrote none of the fix found that it caused a regression, because a loop read only two of the largest watches at a time. One loop was 300 ms from the origin, and each watch had one key of its own on a `push: never` route, which changed four times.

| `stale` events | 0.10.0 | First fix | Now |
| --- | --- | --- | --- |
| 8 watches of 4,096 keys | 0 | 24, and 8.5 MB in place of 0.03 | 0 |
| 30 watches of 1,000 keys | 0 | 88 | 0 |
| A watch of 40 keys, while two of 4,096 wait for another shard's paused origin | 0 | 1 | 0 |

**Second fix.** Large watches that wait for no future tick share one `LargeReadBudget` on the edge: 49,152 of the control thread's 65,536 keys, with a share for each shard. The reads of watches no longer count against their loop's budget, where they would refuse other misses.
The 24 watches above still get no `stale`, with 2 and with 16 loops. The last column held in three of four runs. The other shared its cores with a bulk write, and had one `stale`.

**Tests.** `WatchLoopTest.largeWatchesReadConcurrentlyUpToTheLimitOfTheEdge`, `LargeReadBudgetTest`, `ReadLoopTest.readsOfWatchesLeaveTheBudgetToOtherMisses`.

**Cost.** An edge reads 12 of the largest watches at a time. 0.10.0 read 8 a loop and 16 an edge, and refused the rest. More than 12 that change together can go stale on a long path.

**Independent test.** A model that wrote none of `LargeReadBudget` reran its case: 8 watches of 4,096 keys and 30 of 1,000, at 300 ms, and a small watch beside a paused shard. None went stale.
