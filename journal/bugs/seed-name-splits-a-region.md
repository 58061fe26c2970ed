# A scale-up split a region whose seed was one DNS name

**Found by** a model that tested the mesh and wrote none of it.

**Symptom.** Two new edges with the name's lowest addresses formed a region of their own, and never merged.

**Cause.** A name reaches its lowest address that answers, and stays there. Each part kept asking one of its own edges.

**Fix.** An edge resolves its seeds every 5 s. After it has joined, half of its discovery requests go to a random address of a name that has several.

**Test.** `MembershipTest.partsWhoseSeedNameReachesThemselvesMergeThroughItsOtherAddresses`.

**Cost.** Up to 5 handshakes a second in such a region.
