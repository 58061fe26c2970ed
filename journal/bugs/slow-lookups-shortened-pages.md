# Lookups of 0.6 s limited new pages to 1 s

**Found by** a model that tested [the lookup before each render](former-upstream-survives-a-purge.md) and wrote none of it.

**How it showed.** Eight clients read new pages while each lookup of the upstream's name took 0.6 s and succeeded. 31 of 32 pages expired after 1 s, which the manual allows only if a lookup takes over 1 s.

**Cause.** A render waits for the running lookup and then for its own, and one timeout of 1 s covered both.

**Fix.** Each wait has its own timeout. The same load then kept 32 of 32 pages.

**Test.** `UpstreamAddressTest.waitForTheRunningLookupIsNoPartOfTheNextOnesTimeout` failed before.

**Cost.** With a slow resolver, a render can wait 2 s for its lookup instead of 1 s.
