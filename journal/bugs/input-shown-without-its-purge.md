# A page showed an input without the purge in its past

Found by a model that tested the whole stack and wrote none of it.

**Symptom.** During a render, a writer purged a tag and then wrote an input with that purge as `Candor-After`. The page had the new input beside the old tagged data. If it was not stored, its `ETag` then yielded 304 for that body.

**Cause.** Tags and the path were checked only through the read's arrival. They are in effect another snapshot, taken when the render begins.

**Fix.** If an input was written during the render, the tags and the path must be unchanged through its past, as for joined snapshots. Otherwise the render is repeated. A second tester showed that this must include pages with too many tags to be stored.

**Still open.** The purge of a path whose shard the edge cannot reach is not ordered; `pageIsOrderedAfterThePurgeOfItsPathOnAnUnreachableShard` is expected to fail. Refusing would stop every page with a busy input on that shard's paths, which breaks "no coordinator". Refusing only after a delta has named that shard does not suffice, because the dependency can pass through another unreachable shard.
The tags of an unsafe request's answer are not checked either, because that request may itself purge and then write.

**Test.** `PageOrderIT.pageShowsNoInputWithoutThePurgeInItsPast`.

**Cost.** A page gets 503 if, in 8 renders in a row, its tag is purged and an input then written before the snapshot; a tester saw 9 of 10 reads refused with 100 ms before the snapshot and 20 of each a second. On one shard that purge is in the write's past by definition. Across shards the edge knows only an upper bound, which `pageIsServedAlthoughAnUnrelatedPurgePrecedesAWriteInEveryRender` shows, expected to fail. Taking the snapshot first avoids it. An unstored page needs its tags' shards if an input changed during its render.
