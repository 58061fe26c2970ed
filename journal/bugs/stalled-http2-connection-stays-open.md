# An HTTP/2 client that stops reading keeps its connection

**Found by** the model that built the direct path of HTTP/2, while it tested that path with clients that read nothing.

**How it showed.** With 100 requests for 200 KB, or 200 for 20 KB, the connection was still open after 32 s, at a `client_timeout` of 2 s and an `idle_timeout` of 12 s. It held 2.8 MB in the kernel. Version 0.11.0 did the same.

**Cause.** The connection's timer left everything to the streams' timers while a stream was open. Those reset their streams, but Netty closes a stream only once its reset is written, and the socket took nothing.

**Fix.** A connection with unsent output waits for its socket, whatever its streams do, and closes after `client_timeout` without progress, as over HTTP/1.1.

**Test.** `Http2StreamsTest.clientThatStopsReadingLosesItsConnection` timed out without the fix. `downloadsThatShareASlowLinkOutlastTheClientTimeout` shows that a slow client stays.

**Cost.** None on a request's path. The close itself can take a second `client_timeout`, for the GOAWAY that cannot be sent.
