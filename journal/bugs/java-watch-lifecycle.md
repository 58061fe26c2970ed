# A Java watch could hang `close`, starve or never end

Found by a model that tested the clients and wrote none of the code.

**Symptom.** `CandorClient.close` hung after a watch was closed while it connected. A 200 KB value never arrived at 1 Mbit/s. Neither an `UnavailableException` of the listener nor `event_too_large` ended the watch. An exception of the token supplier ended it without `onFailure`.

**Cause.** An interrupt could lose a response that had just arrived. The silence timeout covered a whole line. The listener ran inside the handler of the edge's failures, and the cause of `stale` was ignored.

**Fix.** `WatchStream` subscribes to the body itself, and cancels it whenever it begins. Silence is measured between bytes. The listener runs outside that handler, and a `stale` event with status 400, like that exception, goes to `onFailure`.

**Test.** `WatchTest` and `WatchStateTest.firstSnapshotMayArriveSlowlyAndIsShownOnceConfirmed`.

**Cost.** None.
