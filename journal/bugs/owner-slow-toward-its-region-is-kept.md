# An owner that was slow toward its region kept its slot

**Found by** a model that tested whole clusters under faults and wrote none of the code.

**Symptom.** With 600 ms of delay from its peers to the owner, their misses were slow or timed out for as long as the fault lasted.

**Cause.** The election compared only round trips to the leader, and a peer counted as reachable however late it answered.

**Fix.** A peer whose pings have taken over 450 ms for 1.8 s no longer counts toward an edge's health, so the standby outranks an owner with only such peers.

**Test.** `PartialPathTest.ownerThatIsSlowTowardItsRegionIsReplaced`.

**Cost.** An owner whose own queue is that long now loses its slots too. In a region of two edges, neither outranks the other.
