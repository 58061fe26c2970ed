# A commit whose sync failed lost an invalidation

**Found by** three models that tested the store and pages, and wrote neither.

**How it showed.** A single copy's `fsync` failed with a member's PUT or a prefix purge pending. It was restarted while an edge was paused, and the repeat got 204. That edge then served the old collection, or the purged page, without end.

**Cause.** The origin [seals the tick of such a commit](failed-sync-stops-a-single-copys-reads.md), and refused only the keys that the commit named. The collection and the paths below the prefix were fetched again, and cached as current beyond that tick. When the restart kept the commit, no later delta named them.

**Fix.** A read fails if its result has one of the commit's key IDs. Deltas use the same IDs, so nothing that the commit changes can be cached beyond it.

**Tests.** `SequencerTest.collectionOfAnUndecidedMemberIsRefused` and `pathBelowAnUndecidedPrefixPurgeIsRefused`.

**Cost.** Until the disk works again, keys that share an ID with a changed one are refused too. For a prefix purge, those are all paths and tags of the shard. The mesh thread no longer collects the commit's keys.
