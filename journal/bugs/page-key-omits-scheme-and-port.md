# The page key omitted the scheme and the edge's port

Found by a model that tested the whole stack and wrote none of it.

**Symptom.** With `http.tls` on only some edges, an HTTPS URL redirected to itself. Hosts with two edges' own ports shared a page.

**Cause.** The key took the scheme only from `X-Forwarded-Proto`, and dropped the edge's own port from any host.

**Fix.** The key has the client port's scheme, and the port. Only a loopback host still drops the edge's own port, so that a local cluster renders once for each region.
That left a page with an absolute URL pointing at another edge's port, so a response that contains the number now varies on `Host`. A port that the application encodes in another way is not found.

**Test.** `PageKeyTest` and `WebApplicationIT.pageThatNamesAnEdgesPortIsNotServedOnAnotherPort`.

**Cost.** Edges that clients address by different ports render separately.
