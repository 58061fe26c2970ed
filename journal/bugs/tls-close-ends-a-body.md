# Half of a page from an https upstream was stored

Found by a model that tested the reverse proxy and wrote none of it.

**Symptom.** An application died within a response that had neither a length nor chunks. Both edges of the region served the first half as a complete 200, later as hits.

**Cause.** The HTTP decoder takes any close for the end of such a body. `UpstreamConnection` ignored that the close had no `close_notify`.

**Fix.** A failed `SslCloseCompletionEvent`, which Netty fires before the decoder sees the close, fails the call. A body that had reached its length is complete by then.

**Test.** `UpstreamTlsTest`.

**Cost.** A server that sends unframed bodies over TLS and never sends `close_notify` now gets them truncated, as RFC 9112, 9.8 requires. Over plain HTTP, a crash and an end are the same bytes.

## Independent test

The tester is a model that wrote none of the change, and used real processes. Bodies of 10 B to 6 MB with a length or chunks arrived whole without `close_notify`, stored or not, also at a client that paused. So did unframed ones with it. All 12 unframed ones without it failed visibly.
