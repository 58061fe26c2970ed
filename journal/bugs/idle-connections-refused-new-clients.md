# Idle connections locked new clients out

**Found by** replaying reports from other caches' trackers.

**How it showed.** With a 512 MiB heap, `http.max_connections` is 2,048. After 2,100 clients had each read one key and stayed connected, every new client got 503 for the 120 s of the idle timeout. 18 new browsers a second are enough.

**Cause.** The limit counted connections, whatever they were doing.

**Options.**
- A shorter idle timeout moves the rate at which it happens, and costs handshakes below the limit.
- Closing idle connections periodically, to keep headroom, closes them although nobody needs the slots, and refuses any burst above the headroom.
- An LRU list needs a lock for each request. One list for each event loop does not, but a loop can lack an idle connection while another has many.

**Fix.** Each connection publishes the tick at which it became idle, with one plain store. At the limit, `ConnectionLimiter` sorts the idle connections, at most once in 250 ms, and each new connection takes the next of them. The victim's own loop checks it again before the close.
Connections used within the last second are kept: otherwise clients above the limit would close each other's connections between requests, and get resets in place of 503. Connections in a TLS handshake or an unfinished head count as idle, and so do those whose client sent FIN during a request.

**Tests.** `newConnectionReplaces…` in `HttpLimitsTest` and `HttpsTest`. `refusesConnectionsAboveLimitUntilOneCloses` held its one slot with an idle connection, and now holds it with a request.

**Cost.** More new clients in a second than the limit still get 503. Watches, WebSockets and slow uploads are never replaced, so they can still take every slot. About 190 lines added, without tests.

## Independent test

The tester is a model that wrote none of the change, and used real processes.

Clients that kept, half-closed or dropped their connections sent 2,232 POSTs and got 3,425 pages, in three runs at low limits on connections and upstream requests. No POST was applied twice or after a 503, and no page was stale or another user's. All 57 bodies that were cut off ended in an error, also over HTTP/1.0.

**Found and fixed.** 19 POSTs of clients that had closed their sending side were applied, and lost their connection before the response. Only a GET or HEAD now counts as idle after a FIN. `HttpLimitsTest.writeWhoseClientClosedItsSideKeepsItsConnection` failed before. A write whose client has really gone now holds its slot until its response.
