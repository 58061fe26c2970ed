# A prefix purge with an escape got 204 and purged nothing

Found by two models that tested the reverse proxy and wrote none of it.

**Symptom.** `?prefix=/pages/ann%40example.com` left the pages below that URL cached.

**Cause.** The parameter was decoded once, and `/a@b` is another path than `/a%40b`.

**Fix.** Both the decoded value and the value as it was sent are purged. A value whose first slash is escaped, as the clients send it, has only the decoded reading.

**Test.** `StaticFileIT.prefixPurgeTakesAPathAsItIsRequestedOrAsAnEscapedParameter`.

**Cost.** Such a purge also ends the pages of the other spelling, and takes two of a shard's 256 prefixes.
