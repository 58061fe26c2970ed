# A placement update hid a lost write from the witnesses

**Found by** a model that tested restores and wrote none of that code.

**How it showed.** A store that lacked one write started with other placement rules, and served. One edge kept the lost value, and another served the older one.

**Cause.** The update raised the write count before the next epoch began, so the previous epoch seemed to hold one more write.

**Fix.** The update counts as the first write of the next epoch.

**Test.** `OriginNodeTest.placementUpdateHidesNoLostWriteFromAWitness`.

**Cost.** None.
