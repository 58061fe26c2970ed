# An edge that dies between a POST and its purge loses the purge

Fixed for the request's own path and for [declared tags](lost-response-keeps-tagged-pages.md), and open for other pages. The project's own documents recorded this limit; the arguments are a model's.

**Symptom.** The application processes an unsafe request, and its edge is killed. The client gets no answer, and the old page stays until it expires. A running edge did not purge either if the application committed and then crashed or timed out, if its own proxy answered 502 or 504, or if an HTTP/2 client reset its stream after the last byte.

**Cause.** Only the response started a purge, and only the edge's memory recorded that one was due.

**Fix.** Before it forwards the request, the edge registers an intent at the path's shard, which replaces the [probe](post-forwarded-without-a-purge-path.md). It renews that every 200 ms, and ends it once the purge is durable or the request had no effect.
After 500 ms of silence the leader purges the path. The application may commit later, so the leader repeats that every 500 ms for the route's response timeout. Intents [are stored](intent-lost-with-its-replicas.md), so they outlast the replicas, and [take the keys of a response](response-purges-lost-with-their-edge.md) that has arrived.

An edge that survives the loss purges the path itself, until that is confirmed, repeats one intent for the path every second, and purges again at the timeout; two testers showed that a restarted origin otherwise forgot the request.
An origin without room for such an intent purges at each repeat, and an edge with 16,384 of them refuses unsafe requests.
A request that ended before its last byte gets one purge, in case the application acted on a part.
Another tester found that the repeated purges rejected every slow render with a busy input, since [a page must show the purges in its inputs' past](input-shown-without-its-purge.md). That check now uses a second key of the path, which only requested purges change.

**Still open.** The pages in the lost response's `Location` and tags are not purged, and no cache can bound an application that commits after the timeout.

No fix can purge just those pages. Take any cached page, and two runs that differ only in whether the lost response names it. Every node receives the same messages in both, so it must treat the page alike, and for the same reason cannot tell when the application commits.
To be right in the first run, every edge must therefore stop caching every page of the application for the whole response timeout, after each lost response and whenever it cannot rule one out.
An edge that is cut off from any one shard can never rule one out, unless each unsafe request is stored at all shards, which refuses all of them while one is missing. So a fix must give up either "no coordinator" or one render per change, and lets any client whose POST times out turn off the cache in all regions.
A refusal does not help, since it would have to cover the same pages. The client of such a request gets no acknowledgement, and its repeat purges them.

**Attempt.** Every page got one more path key, common to the application, and every unsafe request a second intent on that key, which only a lost response left to purge. The test below then passed. It was dropped for what it did on real processes:

| Event | Without it | With it |
| --- | --- | --- |
| One anonymous POST that the application does not answer | 400 of 400 reads of other pages are hits | 0 of 400, in another region, until the response timeout |
| An edge is killed during one POST | 300 of 300 | 0 of 300 |
| The shard of the common key is down | The other shard's pages are hits, and their POSTs succeed | 0 of 40 hits, and the POST gets 503 |

Purging only after an edge's death would remove the first row, but leave the page stale after the other losses, and the last row would still break "no coordinator".

Pages with declared inputs are not affected. An application can also purge at an origin, and repeat that until it gets 204.

**Test.** `UpstreamCallTest`, `PageOrderIT.purgesAfterALostResponseDoNotRejectASlowRenderWithABusyInput` and `PurgeLossIT`. The remaining case is an [assumption](../../docs/promises.md#assumptions), and `PurgeLossIT.undeclaredTagIsPurgedAlthoughTheResponseIsLost` is expected to fail.

**Cost.** Every unsafe request first waits for a round trip and a commit at the origin; before, only the first after an idle second did. After a lost response, its path is rendered twice a second until the timeout. A path's purge writes two keys. The wire format changed.
