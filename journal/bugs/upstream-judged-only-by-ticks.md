# An edge with a good path had no lease

**Found by** models that tested the mesh and whole clusters under faults, and wrote none of them.

| Symptom | Cause | Fix |
| --- | --- | --- |
| With 1 s of delay toward its parent, an edge refused everything and kept that parent | Deltas were on time, and only the clock samples were slow. Upstreams were compared by ticks alone | A digest has its sender's lease ages and echoes the probe's time. An edge with an old lease follows a better one, and returns only to a parent that could maintain the lease |
| After a partial heal at a round trip of 300 ms, a region refused everything | While a shard is stalled, every parent counts as current, so a reserve gave up after 400 ms, before its gap arrived | A new source stays until it has delivered its tick and a lease, for 7 s or while the gap is requested |
| Of 12 edges that reached only the origin, 8 refused everything | The origin admitted 4 reserves of a region, whether or not they could serve the others | A reserve without a lease after 3 s says so, and is admitted |

**Tests.** `PartialPathTest`.

**Cost.** About 5 bytes in a probe and a digest, and 1 or 2 more in a digest for each shard. Isolated edges can give an origin 256 subscribers.
