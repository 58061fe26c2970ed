# Watches of different keys each held a copy of one value

**Found by** a model that tested the limits of an edge's heap.

**How it showed.** At a 512 MiB edge, 200 watches each followed a key of their own and one value of 600 KB. Five changes of it caused 491 `stale` events with the cause `overloaded`.

**Cause.** Only watches of the same keys shared an event. Each other event had its own copy of the value, and counted among the port's held bodies.

**Fix.** An event is a list of arrays. The JSON text of a value over 64 KiB is encoded once and is a part of every event that has it, and the port counts an array once.
The same run has no `stale` event.

A model that read this fix found that the event's small parts then counted once for each watcher of the same keys. All parts now count once.

**Tests.** `WatchLoopTest.eventsOfDifferentGroupsCountASharedBodyOnce` and `ResponseBudgetTest.smallPartsOfALargeSharedChunkCountOnce`.

**Cost.** None.
