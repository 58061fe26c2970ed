# An edge with a slow path to the owner refuses its misses (open)

**Found by** a model that tested the mesh and wrote none of it.

**Symptom.** With 1.2 s each way to the owner, or 150 kbit/s from it, an edge times out on misses although its own path to the origin is good.

**Cause.** An edge fetches for itself only if the owner is gone. One that answers, however late, is awaited, so that an overload repeats no fills.
No fix was tried: it would have to tell a slow link from a busy owner.

**Test.** `PartialPathTest.edgeWithASlowPathToTheOwnerFetchesForItself`, expected to fail.
