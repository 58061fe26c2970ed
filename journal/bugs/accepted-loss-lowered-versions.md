# After `accept-loss`, versions were below lost ones

**Found by** a model that tested quorums, disks and clocks and wrote none of that code.

**Symptom.** An edge served a lower version than before its restart, when the origin's clock had been corrected and the witness had missed the last 15 s.

**Cause.** The new incarnation began just above the wall clock or the witness's tick. Neither bounds the lost ticks.

**Fix.** It begins 10^11 ticks, about three years, above both. Later starts add the same amount to the wall clock, so that ticks still count downtime.

**Test.** `OriginNodeTest.acceptedLossExceedsLostVersionsThatNoWitnessSaw`

**Cost.** All shards follow the jump, so ticks are no longer near the wall clock. A write with `Candor-Ticks` that is in flight gets `write_expired` once.
