# A response with `no-store` was stored

Found by a model that compared the documents with the code.

**Symptom.** `Cache-Control: no-store` beside `CDN-Cache-Control: max-age=600` was stored and shared, although the manual lists `no-store` as never stored. `private` was not affected.

**Cause.** RFC 9213 lets the targeted field replace `Cache-Control`. A server that adds it to every response then publishes personal ones.

**Fix.** `no-store` or `private` in any of the three fields prevents storage.

**Test.** `StoragePolicyTest.lifetimeFollowsTheResponse`.

**Cost.** An application that wants only Candor to reuse a page must send `Cache-Control: no-cache` beside the targeted field. One more required test of cache-tests, `cdn-fresh-cc-nostore`, expects the opposite; that follows from its source, and the suite was not run again.
