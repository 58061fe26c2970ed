# A write of unknown outcome did not precede later writes on other shards

Found by a model that tested the clients and wrote none of the code.

**Symptom.** After `OutcomeUnknownException` for a price, snapshots showed the session's new balance beside the old price.

**Cause.** The session only gave later writes a higher tick. Edges order declared dependencies, not ticks.

**Fix.** The session declares a dependency on every shard's last tick at which the write can take effect, until one of its writes has recorded that. `getVersions()` includes it. A whole tick is never reported lost, so a `VersionVector` keeps the highest written version beside it. Origins send `Candor-Shard-Count` beside `Candor-Tick`, because the client does not know a key's shard.

A dependency on a future tick is invalid, so the call waits for that tick before it throws, and later writes retry `unknown_dependency`. An interrupted call does not wait, so `getVersions()` does ([why](interrupted-write-lost-its-order.md)).

**Test.** `UnknownOutcomeTest` and `BrowserClientIT.writeWaitsForAFenceThatIsBuiltFromTheAnswerToAProbe`.

**Cost.** The exception can come up to one attempt timeout later, within the call's timeout. The next write depends on all shards.
