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
