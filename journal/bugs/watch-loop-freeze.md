# One client could freeze or starve every watch of an edge

Found by a model that tested the clients and wrote none of the code.

**Symptom.** After two pipelined watches at the expiry of a JWT, no watch got any event until a restart. Separately, 1,800 anonymous watches with a future `Last-Event-ID` delayed all others by seconds, even after their clients had left.

**Cause.** Ending the first watch started the second inside the poll, whose `ConcurrentModificationException` skipped the scheduling of the next poll. Reads that waited for a future tick held all 256 slots of one queue.

**Fix.** A watcher joins in a task of its own. An exception ends only its group, is logged, and never stops the polls. Groups that are ahead of the edge have their own queue and slots, and a group without watchers leaves its queue.

**Test.** `WatchLoopTest`.

**Cost.** An event loop can have 512 reads of watches in progress, not 256.
