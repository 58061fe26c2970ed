# A 304 put a new input beside an old body

Suspected by a model that read the fix of [a similar fault](input-shown-without-its-purge.md), and reproduced by another.

**Symptom.** While an expired page was renewed, a writer purged its path and then wrote an input. The application answered 304 with that input in `Candor-Inputs` and its value in a field. The edge served that field with the old body.

**Cause.** A renewed page kept its old dependencies, which were checked only through the read's arrival, and not against the past of the 304's inputs.

**Fix.** The kept dependencies and the 304's inputs count as joined snapshots, so each must be unchanged through the other's past. Otherwise the page is rendered again without a condition.
A model that tested this fix showed that the 304's version of a kept input must be a dependency too, so that an edge that lags waits for it.

**Test.** `PageOrderIT.renewalShowsNoInputWithoutThePurgeInItsPast`, for a kept and for an added input, also at a lagging edge.

**Cost.** One full render if an input changes during a renewal.
