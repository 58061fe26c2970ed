# A backup of a higher incarnation was served without `accept-loss`

**Found by** a model that tested the operator's tools and wrote none of them.

**Symptom.** A cluster was restored to a backup from before an accepted loss, and took writes. A backup from after that loss was then served at once, and an edge went back to a lower version.

**Cause.** Every position of a lower incarnation counted as accepted, but a restore can continue that incarnation.

**Fix.** An acceptance covers only the positions whose tick, without the jumps of accepted losses, precedes it.

**Test.** `OriginNodeTest.acceptedLossDoesNotCoverLaterWritesOfTheEarlierIncarnation`

**Cost.** A witness that returns late, with ticks ahead of the clock at the acceptance, requires a second `accept-loss`.
