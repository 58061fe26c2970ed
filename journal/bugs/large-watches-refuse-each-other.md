# Large watches exceeded their own loop's budget

**Found by** a model that reviewed the limits of the read path and wrote none of it.

**Symptom.** 24 watches shared 4,095 prices, of which one changed each second. In 15 s they got 116 `stale` events with the cause `overloaded`, and as many whole snapshots: 44 MB in place of 0.2.

**Cause.** `WatchLoop` started up to 256 reads of up to 4,096 keys each, and a loop refuses reads once 32,768 keys wait.

**Fix.** Each queue of watches is limited to 8,192 keys in progress. Watches of over 32 keys have their own queues, so that two slow ones delay no small watch.

**Test.** `WatchLoopTest.readsOfLargeWatchesAreLimitedByTheirKeysAndDelayNoSmallOne`.

**Cost.** A loop reads two of the largest watches at a time. While those wait for a slow shard, its other watches of over 32 keys wait too.
