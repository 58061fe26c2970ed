# A pending reload left downloads and removed pages open

Found by a model that tested the fix of [failed reloads](failed-reload-left-a-route-open.md) and wrote none of it.

**Symptom.** While a reload was pending, a streamed download went on although the new routes forbade it. A page was still served if its new route had no upstream, as `/internal/**` before a proxied `/**`. An applied reload ended both.

**Cause.** A request is authorized again only when the routes' revision has changed, and only an applied reload raised that. A pending route without an upstream was checked only for its `access`.

**Fix.** Pending routes raise the revision too, and such a page gets 503 `reload_pending`.

**Test.** `PendingReloadIT.pendingRouteEndsADownload` and `AccessControlTest.refusesAPageWhosePendingRouteHasNoUpstream`.

**Cost.** One more volatile read for a page request outside the direct hit path.

**Independent test.** A model that wrote none of the fix checked pages on a real edge. A pending reload with the same routes refused nothing. One that removed an upstream refused only that route's pages, until the file was corrected. It did not repeat the downloads.
