# One path took every permit of a small `pages.max_requests`

**Found by** a model that tested the reverse proxy and wrote none of it.

**How it showed.** With `pages.max_requests: 6`, stalled requests for one path held all 6 permits, and another page got 503 `upstream_overloaded`. With a limit of 8 it was served.

**Cause.** `RequestLimiter.isEligible` compared the path's permits with the free ones before the grant, which rounds 7/8 up.

**Fix.** It compares the counts after the grant. A path's first permit needs only a free one.

**Test.** `RequestLimiterTest.onePathGetsAtMostSevenEighthsOfASmallLimit`.

**Cost.** Unless the limit is a multiple of 8, a lone busy path gets one permit fewer. With a limit of 2, it gets one.

**Independent test.** A model that wrote none of the fix sent 100 misses of one path from eight threads under a limit of 2, and all were served. It did not stall a path.
