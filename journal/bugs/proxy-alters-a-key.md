# Behind a proxy that decodes paths, a write reached another key

Found by a model that tested the clients and wrote none of them.

**Symptom.** A browser's `put("/nicknames/" + encodeSegment("../balances/bob"), "0")` was acknowledged, and overwrote `/balances/bob`.

**Cause.** A browser's writes need a proxy with a path prefix. With a URI in `proxy_pass`, nginx decodes `%2F` and resolves dot segments. The key travelled only in the path.

**Fix.** If a path has `%`, `;` or `//`, both clients repeat it in `Candor-Path`. Origins and edges refuse a request whose path differs, with 400 `altered_path`. Following the field instead would pass by the proxy's own rules on paths. The manual now has a location that changes no path.

**Test.** `AlteredPathIT`, `SessionTest.repeatsAPathThatAProxyMayChange` and `session.test.ts`.

**Cost.** One lookup of a field for each request. A cross-origin read of such a key needs a preflight. Other clients are protected only if they send the field.

## Independent test

The tester is a model that wrote none of the change, and used real processes. In Chromium behind the decoding nginx location, both writes failed, and the other key kept its value. The manual's location was only read.
