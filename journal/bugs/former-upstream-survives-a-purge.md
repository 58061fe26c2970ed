# The former upstream's page survived a reload and a purge

Found by a model that tested the whole stack and wrote none of it.

**Symptom.** It was a hit 10 s after the purge.

**Cause.** A read that had waited rendered at the upstream of its arrival, with ticks from after the purge.

**Fix.** Each render is routed and authorized under the present routes. If its key has changed, it is not stored.

**Test.** `PageReloadIT.readThatWaitedDuringAReloadRendersAtTheNewUpstream`.

**Cost.** None.
