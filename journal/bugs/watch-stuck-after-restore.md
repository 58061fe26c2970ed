# A browser's watch never resumed after a restore

Found by a model that tested other systems' reported bugs and wrote none of the code.

**Symptom.** `EventSource` sent a lost version as `Last-Event-ID` at every reconnection, and got only `stale`.

**Cause.** The ID became a permanent `Candor-After`, and a script cannot clear it.

**Fix.** After `lost_version` or `unknown_version`, such a watch ends with a `stale` event whose `id` is empty. An explicit `Candor-After` is still refused.

The script that showed this later failed on the new `heartbeat` event, because its parser took every event but `snapshot` for `stale`. `EventSource` and the Java client of every release dispatch by name, so the product is unchanged.

**Test.** `WatchLoopTest.lostLastEventIdIsClearedAndTheStreamEnds`.

**Cost.** None.
