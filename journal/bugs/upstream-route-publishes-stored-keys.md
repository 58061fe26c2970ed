# An upstream route published stored keys

Found by a model that tested the whole stack and wrote none of it.

**Symptom.** Under a catch-all upstream route with `access: jwt`, any JWT read Alice's row by snapshot, by watch and at the origin.

**Cause.** One check served pages and stored keys, and only an upstream route may lack the variable that ties a path to its owner.

**Fix.** A stored key whose first route has an upstream needs a write token. On a loopback node without tokens, where every local sender may write, a public route still admits local senders.

**Test.** `AccessControlTest.upstreamRouteGrantsAStoredKeyOnlyToAWriteToken` and the test after it.

**Cost.** An application that reads such keys needs a route for them, or a write token.

**Second fix.** The exception for local senders let a snapshot or watch report a live page's path as absent, so a developer's page could declare an input that never changes. It is deleted: 3 lines were added and 10 removed. A development set-up with a catch-all upstream now needs the same earlier route as production. `PageInvalidationIT.pathOfAPageIsNotReportedAbsent` failed before.

A write token still reads the stored keys under such a route, where a page's path is absent. Refusing only the absent ones would make the answer depend on the data, and end a watch at a delete.

## Independent test

The tester is a model that wrote none of the change, and used real processes.

Without a token, five spellings in a snapshot, a watch and a read at the origin got 403. With a write token, a snapshot reports a live page's path as absent, and its value after a PUT. That answer is right: it is about the stored key, which such a client can write.
