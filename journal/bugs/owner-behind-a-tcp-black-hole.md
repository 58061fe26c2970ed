# An owner that only UDP reached was never bypassed

**Found by** a model that tested the mesh and wrote none of it.

**Symptom.** With TCP to the owner dropped, the other edges refused every value larger than a datagram for as long as the fault lasted.

**Cause.** Large answers take TCP, but the pings that judge an owner took it only after UDP had failed.

**Fix.** A query that times out, an unacknowledged copy or a handover starts pings on both lanes. An edge that sends datagrams for 3 s while TCP acknowledges nothing counts as gone,
so readers ask another candidate, which forwards the query or fetches the value itself.

**Test.** `PartialPathTest.ownerThatOnlyDatagramsReachIsBypassed`.

**Cost.** The region counts as split, so bodies can repeat.

**Open.** An edge refuses large values for about 4 s after its first such read. In the first 10 s of the fault that breaks no promise. It does if the first large read comes later,
since only that read starts the check. Two fixes were rejected. A shorter check would repeat fills whenever a link queues for a second, which one refetch forbids.
Checking in advance needs a standing TCP connection to every owner or relay, up to 64 more handshakes for each edge of a mass start.
The first read over a [slow path](slow-path-to-the-owner-refuses-misses.md) has the same limit, for up to 8 s. `firstLargeReadLongAfterTcpToTheOwnerFailedIsServed` is expected to fail.
