# A browser's watch never resumed after a restore

Found by a model that tested other systems' reported bugs and wrote none of the code.

**Symptom.** `EventSource` sent a lost version as `Last-Event-ID` at every reconnection, and got only `stale`.

**Cause.** The ID became a permanent `Candor-After`, and a script cannot clear it.

**Fix.** After `lost_version` or `unknown_version`, such a watch ends with a `stale` event whose `id` is empty. An explicit `Candor-After` is still refused.

The script that showed this later failed on the new `heartbeat` event, because its parser read `cause` from every event but `snapshot`. The manual of 0.2.0 gave that field only to `stale`, and its example, like `EventSource` and the Java client of every release, dispatched by name. No stream could serve both such a parser and the clients of 0.3.0, which send the same request and show nothing without `heartbeat`. So the product is unchanged, and the changelog has the upgrade step.

**Test.** `WatchLoopTest.lostLastEventIdIsClearedAndTheStreamEnds`.

**Cost.** None.
