# A page showed an input without the purge in its past

Found by a model that tested the whole stack and wrote none of it.

**Symptom.** During a render, a writer purged a tag and then wrote an input with that purge as `Candor-After`. The page had the new input beside the old tagged data. If it was not stored, its `ETag` then yielded 304 for that body.

**Cause.** Tags and the path were checked only through the read's arrival. They are in effect another snapshot, taken when the render begins.

**Fix.** If an input was written during the render, the tags and the path must be unchanged through its past, as for joined snapshots. Otherwise the render is repeated. A second tester showed that this must include pages with too many tags to be stored.

The purge of a path [on an unreachable shard](path-purge-on-an-unreachable-shard.md) and [a 304](renewal-shows-an-input-without-its-purge.md) needed fixes of their own.
The tags of an unsafe request's answer are not checked either, because that request may itself purge and then write.

**Test.** `PageOrderIT.pageShowsNoInputWithoutThePurgeInItsPast`.

**Cost.** An unstored page needs its tags' shards if an input changed during its render.
A page gets 503 if, in 8 renders in a row, its tag is purged and an input then written before the snapshot; a tester saw 9 of 10 reads refused with 100 ms before the snapshot and 20 of each a second.

At first the input's tick bounded its past on every shard. `DependencyHistory` now bounds it by the dependencies that deltas have named, so a purge on another shard counts only if some write depends on it or on a later one there (`pageIsServedAlthoughAnUnrelatedPurgePrecedesAWriteInEveryRender`).

**Still open.** The refusal remains if the purge is in the input's past, as any earlier one on its own shard is. Every response of the application then breaks "consistent page", and an edge has no other body to serve.
Only the application can avoid that, by taking its snapshot first. `pageIsServedAlthoughAPurgeIsInThePastOfItsInputInEveryRender` is expected to fail.
