# An edge without upstream routes dropped relayed purges

Found by a model that tested the whole stack and wrote none of it.

**Symptom.** A region that reached the origin only through a region without `upstream` routes served keys and pages, but refused every POST.

**Cause.** An edge created its page logic, which also relays purges, only for its first such route.

**Fix.** Every edge has that logic. Until it has a route it declines to own pages; a tester showed that an owner without a cache refuses concurrent variants.

**Test.** `PurgeRelayTest`.

**Cost.** None.
