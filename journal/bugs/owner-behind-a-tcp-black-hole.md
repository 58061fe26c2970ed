# An owner that only UDP reached was never bypassed

**Found by** a model that tested the mesh and wrote none of it.

**Symptom.** With TCP to the owner dropped, the other edges refused every value larger than a datagram for as long as the fault lasted.

**Cause.** Large answers take TCP, but the pings that judge an owner took it only after UDP had failed.

**Fix.** A query that times out, an unacknowledged copy or a handover starts pings on both lanes. An edge that sends datagrams for 3 s while TCP acknowledges nothing counts as gone,
so readers ask another candidate, which forwards the query or fetches the value itself.

**Test.** `PartialPathTest.ownerThatOnlyDatagramsReachIsBypassed`.

**Cost.** The region counts as split, so bodies can repeat.

The [first misses](first-misses-over-a-faulty-owner-path.md) long after such a fault needed a further fix.
