# Other readings of a path applied only their `access`

Found by models that tested access control and the clients, and wrote none of the code.

**Symptom.** A link to `/static/..%2Faccount` stored the visitor's personal page for everyone. `/static/..%2Freports/payroll.csv` returned a file outside the route if any public route matched `/reports/**`. A partner that only a public route listed in `cors_origins` read `/accounts//alice/statement` with the visitor's cookie.

**Cause.** Each reading was authorized on its own route, but the upstream, `cache_with_cookies`, `consistency` and `cors_origins` came from the spelled path's route.

**Fix.** `PageReadings` answers 400 `ambiguous_path` if a reading has no route, or one that differs in any of those or in `access` or `claim`. An alias (case, escapes, a final slash, another prefix) of an earlier route is refused if the request's route shares more than that one, or has another claim.

**What failed.** Refusing every alias of another route, as for readings. It broke an application that serves the `jwt` route `/portfolio` as `/portfolio/` under a public `/**`, which is safe and documented. Such an alias still takes the `jwt` route's access.

**Test.** `PathAmbiguityTest`. The cases of `AccessControlTest` with a reading on another route expected 401 or 403, and now expect 400.

**Cost.** A path with `%2F` in a `*` segment is refused if the decoded path has a different route or none; such a route needs a final `**`.

**Independent test.** A model that wrote none of the fix sent 40,000 random spellings of private and blocked paths through an edge to nginx. None returned a private file. It noticed a cost that the changelog lacked: with `/cart` before a `/**` that has `cache_with_cookies`, `/cart/` and `/Cart` now get 400.
