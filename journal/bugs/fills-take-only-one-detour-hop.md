# Connected edges refused every miss during a partial cut

**Found by** models that tested the mesh and pages, and wrote none of them.

**Symptom.** Edges kept their leases and passed `/readyz`, but every miss timed out: in a whole region once a slot's three candidates had lost their uplink, and in
the last of a chain of regions. An edge that reached the origin only through its region forwarded a POST and lost its purge.

**Cause.** The stream takes any number of hops. Fills and purges went directly, or through exactly one edge of another region.

**Fix.** Each edge knows the upstream that gives it the freshest stamps of a shard. A stamp needs a clock sample, so that link works both ways, and such links lead to the leader.
Fills and purges follow them, through at most 16 edges. A fill's messages record their relays, and the log retraces them.

**Tests.** `PartialPathTest.candidatesWithoutAnUplinkFetchAndPurgeThroughTheirRegion` and `lastRegionOfAChainFetchesAndPurges`.

**Cost.** An address for each relay in a detoured message. A region's gateways relay its logs while they use a detour.
