# Two host names of one application bypassed a JWT route

Found by a model that reviewed an earlier fix and wrote none of it.

**Symptom.** With a `jwt` route to `http://localhost:P/app` and a public one to `http://127.0.0.1:P`, an anonymous `/app/accounts/bob/x` returned Bob's page.

**Cause.** A private route covered its pages under another prefix only if host and port were equal.

**Fix.** Host and port no longer count. Resolving the names was rejected: it misses load balancers and hosts with several addresses, and its answer changes with DNS.

**Test.** `AccessControlTest.privateRouteCoversItsPagesUnderAnotherNameOfTheServer`.

**Cost.** If two different applications receive the same full path, and it is private on an earlier route, it needs a JWT on the later route too.
