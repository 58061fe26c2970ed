# A page on a `ttl` route outlived its purge

**Symptom.** Found by reading, before any release had `ttl` routes. `TtlPageTest` failed for each case.

| Case | Cause | Fix |
| --- | --- | --- |
| An edge with its leases served a purged page | Every refusal counted as a missing lease, also a fetch of the path that timed out. Only a page that had been a hit here remembers a purge; one that was handed over, or that a purge overtook in its render, does not | With a lease, a path needs a fetch only if it may have been purged. The page is then rendered again |
| A purged page began a new lifetime, also after the heal | A page that expired without a lease was renewed conditionally. A 304 gave its body the edge's ticks, which could follow the purge | It is requested unconditionally |
| A connected edge answered 503 `stale_render` | An owner without a lease sent the purged page 8 times | After the second one, the edge renders the page itself |

For the third case, the owner could refuse an edge whose ticks are later than its own. That would also refuse inside a cut-off region, whose edges can differ by a tick.

**Cost.** Without a lease, an expired page's body is fetched again. 21 lines added and 7 removed, without tests.
