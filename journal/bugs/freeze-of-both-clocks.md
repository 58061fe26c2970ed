# A freeze of both clocks extends a lease

The project's own documents recorded this limit. The arguments are a model's, and no fix was built.

**Symptom.** A hypervisor stops an edge with its monotonic and its wall clock. After it resumes, the edge can serve replaced values for the rest of its lease, under 900 ms.

**Why a lease cannot detect it.** `LeaseClock` notices a suspension by either clock. If neither has moved, and a read is the first message to arrive, the edge's state and input equal those of a run without the freeze, in which it serves the hit.

**What would.** Each read could wait for an answer of the origin to a question sent after the read arrived. That needs no clock, but makes every hit cost a round trip to the origin, and so removes the cache's purpose. A client that needs a certain write can send it in `Candor-After`, which no clock affects.
