# One endpoint took every permit of an upstream, and a purge met no queue

**Found by** replaying reports from other caches' trackers.

**How it showed.** One endpoint of an application hung. Its 1,200 clients gave up after 0.5 s, and healthy pages then got 503 for a minute. Separately, with `pages.max_requests` set to the application's 32 workers, 200 readers of a purged site got 503 where a wait of 0.2 s would have served them.

**Cause.** The limit was a semaphore with `tryAcquire`. It had no queue, did not distinguish paths, and did not know whether anybody awaited a request. The edge did not know that either: a client that closes sends only FIN, which the edge took for a half-close.

**Options.**
- Cancelling a render when its client leaves means that a page slower than its clients' timeout is never stored. Treating FIN as leaving also ends the service to clients that half-close.
- Probing with a 1xx response tells a close from a half-close, but not over HTTP/1.0, which nginx speaks to its upstreams by default.
- A limit for each route misses the case: both endpoints were on one route.
- Cancelling whenever the leader's client has left restarts a popular slow page for each departing leader, and each restart uses one of a follower's 8 renders.
- A queue of fixed length lets a hung application hold all of `http.max_connections`, and so stop hits that the immediate 503 had protected. Its length therefore follows that limit.
- A lower default than 1,024 would refuse long polls and event streams that work today, and no number fits every application. It stays.

**Fix.** `RequestLimiter` has a queue in which paths take turns. A path gets a permit while it holds fewer than 7 for each free one, the dynamic threshold of shared switch buffers.
A request without a client or follower keeps running, and loses its permit only to one that waits. `RenderFlight` tells the leader's renderer whether it has followers, and the owner's grant carries that to another edge. A query whose last client has gone is dropped, so that it stops counting.
A read that joins just as the render is cancelled gets `Abandoned`, and renders itself. A page's age starts at the connection, since the time in the queue could otherwise exceed a short `max-age`.

**Tests.** `RequestLimitIT`, `RequestLimiterTest`, and two cases in `RenderSharingTest`. `PageProxyIT.requestsBeyondTheLimitAreRefusedWhileHitsContinue` filled the limit with one path, and now uses 32.

**Cost.** An application with a single path gets 7/8 of the permits. A refusal can take 5 s. The application may still work on a cancelled request, above the limit. Connected clients of many distinct stalled paths can still take every permit. About 440 lines added and 45 removed, without tests.

## Independent test

The tester is a model that wrote none of the change, and used real processes.

The [runs at low limits](idle-connections-refused-new-clients.md#independent-test) cancelled 303 abandoned renders. No client that kept its connection open got a truncated body, or lost the response to an applied POST. The reproductions of the abandoned renders and of the wide purge pass.
