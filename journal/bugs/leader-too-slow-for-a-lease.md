# A leader too slow for any lease kept its shard

**Found by** a model that tested the storage fixes and wrote none of them.

**Symptom.** With 1.2 s round trips from the leader to the edges, all reads were refused, although its followers were near them.

**Cause.** A region counted for a replica after a pong of any age.

**Fix.** Only a pong within a lease of its ping counts.

**Test.** `SubscriberRegionsTest.regionWithARoundTripBeyondTheLeaseDoesNotCount`

**Cost.** None.
