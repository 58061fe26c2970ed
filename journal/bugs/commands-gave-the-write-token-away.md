# Two commands gave the write token to hosts that do not need it

Found by a model that tested access control and wrote none of the code.

**Symptom.** `candor purge --url ORIGIN http://SITE/page` sent the token to `SITE`. The auditor sent it to every edge, so the holder of an edge's key could write.

**Cause.** An argument that was a URL replaced `--url`. The auditor added its one token to reads too.

**Fix.** `purge` refuses a URL. `get`, `put` and `delete` refuse one that names another node than `--url`, `--data-dir` or an earlier argument. The auditor reads without a token.

**Test.** `TokenDestinationTest` and `CanaryClientTest`.

**Cost.** Canary keys need a public route, and a tag that is a URL needs `Surrogate-Key`. A client library still sends its one token to the edges too, because a write token also reads private keys; the manual advises separate clients.
