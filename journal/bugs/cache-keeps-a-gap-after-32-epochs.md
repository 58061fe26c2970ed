# An edge's cache could keep a gap after 32 epochs

**Found by** a model that read this code and wrote none of it. A unit test confirmed it; no real run has shown it.

**Symptom.** The stream advanced, but the cache stayed at its old tick, so the edge refused the shard until a restart.

**Cause.** The stream thread joins anew once the epoch chain has dropped its last epoch. A fill from the next epoch kept the cache in the chain, with a gap that
nobody requested.

**Fix.** The cache joins anew whenever the stream does.

**Test.** `DeltaQueueTest.cacheJoinsAgainWithTheStreamIfOnlyAFillLinksItToTheChain`.

**Cost.** None.
