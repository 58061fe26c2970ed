# An upstream route published stored keys

Found by a model that tested the whole stack and wrote none of it.

**Symptom.** Under a catch-all upstream route with `access: jwt`, any JWT read Alice's row by snapshot, by watch and at the origin.

**Cause.** One check served pages and stored keys, and only an upstream route may lack the variable that ties a path to its owner.

**Fix.** A stored key whose first route has an upstream needs a write token. On a loopback node without tokens, where every local sender may write, a public route still admits local senders.

**Test.** `AccessControlTest.upstreamRouteGrantsAStoredKeyOnlyToAWriteToken` and the test after it.

**Cost.** An application that reads such keys needs a route for them, or a write token.
