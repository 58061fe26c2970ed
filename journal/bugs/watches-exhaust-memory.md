# Idle watches exhausted the heap, or the budget for bodies

**Found by** a model that tested predictions from a study of the code, and wrote none of it.

**How it showed.** About 450 watches of 4,096 keys ended an edge with 256 MiB. With longer keys, 166 watches made it refuse a cached value of 100 KB.

**Cause.** Nothing counted a watch's keys, versions and entries, which take about 0.5 MB. Its form did count, against the port's bodies and until the watch ended. So did a long request head.

**Fix.** `WatchBudget` has 1/8 of the heap. A group reserves its keys until the loop drops it, and further watchers share its instances. A watch returns its form to the port, and moves a long head to the new budget.
Large watches leave a quarter to small ones.

**Tests.** In `WatchLoopTest`: `distinctKeyListsAreRefusedBeyondTheBudgetUntilAWatchEnds`, `openWatchesLeaveTheBodyBudgetToOtherRequests` and `longHeadsCountAgainstTheWatchBudgetUntilTheirWatchEnds`.

**Cost.** A heap of 256 MiB admits about 50 different watches of 4,096 keys. One client can still take the whole budget.

## Independent test

A model that wrote none of the fix found no leak. An edge admitted 123 large watches before and after 4,000 short HTTP/1.1 connections, and likewise 2,000 HTTP/2 streams. Those had resets, pipelining, long heads, and old, future and malformed `Last-Event-ID`s.
With the budget full, a value of 500 KB was served. Both clients reported a refused watch as stale, and got a snapshot once others had closed. The documented script was only read: it reconnects after an error.
