# A placement update hid lost versions

**Found by** a model that tested the operator's tools and wrote none of them.

**Symptom.** After a restore across a placement change, `Candor-After` with a write of the 500 ms after the backup got the older value.

**Cause.** The update counted its tick, just above the reserved ones, as the last write's. The epoch then excluded only later ticks.

**Fix.** It leaves the last write's tick alone. The version that it gives absent keys has the index of a whole tick, which is never lost.

**Test.** `OriginNodeTest.placementUpdateHidesNoLostVersion`

**Cost.** None.
