# A lost or future entity tag discarded a valid one

Suspected by a model that read the code, and reproduced by another.

**Symptom.** An edge 300 ms behind answered `If-None-Match: "NEW", "FUTURE"` with the value before `NEW`. A page read dropped all its tags if one was lost. A page's tag also hid a lost `Candor-After` of the same shard, which was then served.

**Cause.** Only the highest version of each shard was checked, and its refusal dropped all.

**Fix.** A key's tags are checked from the lowest up. A page read keeps every version, and drops only the tags that are lost or not reached.

**Test.** `EdgeHandlerTest.refusedEntityTagDoesNotDiscardANewerValidOne`, and the two tests of entity tags in `PageOrderIT`.

**Cost.** None.
