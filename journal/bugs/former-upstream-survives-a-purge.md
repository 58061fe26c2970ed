# The former upstream's page survived a reload and a purge

Found by a model that tested the whole stack and wrote none of it.

**Symptom.** It was a hit 10 s after the purge.

**Cause.** A read that had waited rendered at the upstream of its arrival, with ticks from after the purge.

**Fix.** Each render is routed and authorized under the present routes. If its key has changed, it is not stored.

**Test.** `PageReloadIT.readThatWaitedDuringAReloadRendersAtTheNewUpstream`.

**Cost.** None.

**Second fix.** Without a purge, the former application's stored pages stayed hits after the reload. The upstream's URL is now in the cache key. Emptying the cache at a reload would not do, because edges exchange pages during a rollout. `PageReloadIT.storedPageOfTheFormerUpstreamIsNotServedAfterAReload` failed before.

A read that waited during the reload now has another key, so its page is not stored. Edges whose URLs differ share no renders. 4 lines were added and 2 removed. Hits showed no cost: 95,000, 102,000 and 96,000 a second, against 94,000, 96,000 and 93,000 of 0.6.0, in alternating runs of `wrk` with the cluster on three shared cores. The two builds also differ in other changes.

## Independent test

The tester is a model that wrote none of the change, and used real processes.

During a rollout from one upstream to another on two edges, each served only its own upstream's pages, in 240 reads.

**Found and fixed: the pages returned with their URL.** A blue-green deployment goes back to the first URL with a third release, and all 80 reads were then hits of the first release. An edge now keeps only the pages of upstreams that one of its routes has. That also holds for what it stores as an owner, since another edge would otherwise get those pages from it. All 80 reads were then new. `PageReloadIT.storedPageIsNotServedAfterItsUpstreamHasLeftAndReturned` failed before.

A reload scans the cache on a thread of its own, and an owner keeps no page for edges with another URL. About 35 lines were added.

## A URL that another route has kept

Found by a model that ran the documented exceptions on real processes and wrote none of the code.

`/pages/**` went from blue to green and back while `/reports/**` stayed on blue, and all 302 reads were hits of the first release. An edge now keeps a page only while the route of its own path has its upstream. The scan after a reload uses that reload's routes, even if the next has begun. `PageReloadIT.storedPageDoesNotReturnWithAnUpstreamThatAnotherRouteHasKept` failed before. Storing a page costs one more lookup of its route.

## A name that moves

Found by a model that ran the documented exceptions on real processes and wrote none of the code.

**Symptom.** A render within 3 s of a move of the upstream's name, or while lookups failed, went to the former deployment. A purge before that render did not end its page: 283 of 283 later reads were old.

**Cause.** The page counted as later than the purge, but its address was from before it. The JDK's cache hid both the age of an answer and the failure of a lookup.

**Fix.** A storable render waits for a lookup that began after it. If that fails or takes 1 s, it uses the last addresses, and its page lasts 1 s. Waiting renders share a lookup, and lookups begin at least 10 ms apart. An edge turns the JDK's cache off, so the mesh now uses `HostAddresses` too. Rotating addresses cost nothing, since no page is dropped.

**Tests.** `UpstreamAddressTest.renderRightAfterAMoveUsesTheNewAddress`, and `PageReloadIT.pageThatIsPurgedWhileLookupsFailIsNotServedAfterTheNameHasMoved`, which was expected to fail, and now waits the 1 s before its last read. On real processes, 368 of 368 reads after a move were new, and 364 of 364 after failed lookups.

**Cost.** With a host name, each stored render takes one lookup longer, and up to 10 ms or a further lookup more under load. A page that is rendered during a DNS outage is rendered again each second. An address in the URL costs nothing.

**No fix.** Until the system's resolver gives the new address, an edge sees the same as in a run in which the name stays and the application has changed at the old address. It must store the page in that run. So a purge must follow the record's TTL.

These designs were considered first:

| Design | Problem |
| --- | --- |
| Drop the pages whose address has left the name | A name whose addresses rotate every few seconds would keep no page. |
| Drop only those that no later lookup confirms | A confirmation takes 3 to 6 s with the JVM's cache, so the same holds for a rotation of 5 s. The JVM also hides failed lookups behind its last answer. |
| Purge the path again when the address leaves | With rotation, each repeat causes the next, in all regions. |
| Confirm only the pages that were rendered just after a requested purge | A page without inputs or tags does not know its purge's version yet. |
| Confirm the address with a lookup during the render | It adds no latency, but a name that alternates between two answers would never confirm one. |

**Independent test of the lookups.** A model that wrote none of the change gave a real edge lookups that took 0 to 4 s or failed, while eight clients read new pages. Every read was served, and lookups stayed below 100 a second. It found that [lookups of 0.6 s shortened pages](slow-lookups-shortened-pages.md). The 1 s that `PageReloadIT` now waits is the documented lifetime; the page can be stale during it.
