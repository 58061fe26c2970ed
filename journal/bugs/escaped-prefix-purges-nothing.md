# A prefix purge with an escape got 204 and purged nothing

Found by two models that tested the reverse proxy and wrote none of it.

**Symptom.** `?prefix=/pages/ann%40example.com` left the pages below that URL cached.

**Cause.** The parameter was decoded once, and `/a@b` is another path than `/a%40b`.

**Fix.** Both the decoded value and the value as it was sent are purged. A value whose first slash is escaped, as the clients send it, has only the decoded reading.

**Test.** `StaticFileIT.prefixPurgeTakesAPathAsItIsRequestedOrAsAnEscapedParameter`.

**Cost.** Such a purge also ends the pages of the other spelling, and takes two of a shard's 256 prefixes.

## Independent test

The tester is a model that wrote none of the change, and used real processes. Prefixes with `+`, `;`, `%5C`, `%E9`, `%2541` and `%2F` purged their pages.

**Found and fixed.** `?prefix=/a%20b` got 400, because its decoded reading has a space. That now stands for `%20` (`StaticFileIT.prefixPurgeTakesAPathAsItIsRequestedOrAsAnEscapedParameter`). `%25`, `%3F` and `%23` are still refused: `/a%3Fq` may be a mistaken attempt to purge a query, which must not get 204.
