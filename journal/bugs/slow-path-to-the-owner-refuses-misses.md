# An edge with a slow path to the owner refused its misses

**Found by** a model that tested the mesh and wrote none of it. The model that fixed it found the same with a relay, in a region of 66 edges.

**Symptom.** With 1.2 s each way to the owner, or 150 kbit/s from it, an edge timed out on misses although its own path to the origin was good.

**Cause.** An edge was bypassed only if it was silent. One that answered, however late, was awaited, so that an overload repeats no fills.

**Fix.** A query that times out starts pings over TCP, which queue behind the large answers. While they take longer than a lease, a relay or candidate is skipped.
Grants say whether the owner reports on time. If it does, and the edge's own round trip to the leader is short, only the path is slow: the edge asks through
another candidate, and after 8 s counts the region as split. For the next 30 s one late ping suffices, because a narrow link drains while it is avoided.

**Tests.** In `PartialPathTest`: `edgeWithASlowPathToTheOwnerFetchesForItself`, `edgeWithANarrowPathFromTheOwnerFetchesForItself` and `faultyRelayIsBypassed`.
`ownerThatIsAlsoLateTowardTheLeaderIsNotBypassed` shows that a busy owner is still awaited.

**Cost.** Wire version 4, for one byte in a grant. Four pings a second to a late edge, until 30 s after it recovers. Bodies repeat in a region that is split this way.
