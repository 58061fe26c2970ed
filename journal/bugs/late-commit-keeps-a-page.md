# A commit after the response timeout left its page stale

The project's own documents recorded this limit.

**Symptom.** An application answered no POST, and committed it after the response timeout. The page of its path stayed a hit until it expired.

**Cause.** The purges of a lost response ended with the timeout.

**Narrowed.** The edge goes on purging the path and the declared tags, at intervals that double from 1 s, for 68 minutes. That exceeds the default lifetime of a tagged page. A commit that is `n` seconds late is purged within `n + 1` seconds. The origins keep nothing for it, so their limit on intents refuses no more requests, but the purges end with the edge.

**Tests.** `PurgeClientTest.lostResponseIsPurgedAtDoublingIntervalsAfterItsTimeout`. `lostResponseIsPurgedAlthoughTheOriginHasForgottenItsIntent` required silence after the timeout, and now requires that only the renewals end.

**Cost.** 12 more purges for each path or tag of a lost response, and up to 16,384 keys in the edge's memory.

**No fix.** In one run the application commits at some time after the timeout, and in the other never. No message tells them apart, so a bound of 1 s would need a purge every second for ever. A deadline in the request would help only an application that enforces it, and was not added.

**Independent test.** A model that wrote none of the change read it, and found the changed test as strict together with the new one. On real processes, a response that was lost with its connection left no stale page. A commit 5.5 s after the response timeout reached another edge 2.8 s later.
