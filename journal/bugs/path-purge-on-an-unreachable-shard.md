# A page showed an input without the purge of its path on an unreachable shard

Found by the model that fixed [the same fault for reachable shards](input-shown-without-its-purge.md).

**Symptom.** An edge could not reach the shard of a page's path. During the render, a writer purged the path and then wrote an input with that purge as `Candor-After`. The page had the new input beside the old data.

**Cause.** Without that shard, the path is not checked, and a render that begins after the read covers only earlier purges.

**Fix.** A purge during the render is in an input's past only through a chain of dependencies, whose deltas all follow the render's start. `DependencyHistory` records for each shard when a delta last named a new tick of it.
If an input was written during the render, each shard that was named since its start must have been received through the input's tick, and must not be the path's. Otherwise the render is repeated, and after 8 the read is refused.
Refusing every page whose input changed would have broken "no coordinator" while a shard is merely down.

An origin published a dependency only if it exceeded the earlier ones, so one on a tick that its shard had not reached could hide a later purge. It now omits only ticks that [it or its gateways](future-dependency-hides-a-path-purge.md) have seen sealed. A model that tested this fix showed why it must omit those: a session repeats its last version of a dead shard forever, and an edge that started later refused every page with a busy input on that shard's paths.
After 35 minutes every edge did, because such a dependency was rounded up to a new tick in each delta. It is now rounded only on the wire, which takes 4 more bytes of memory each.
A slow body is not streamed early in this case, because the second read that allows it does not know when the render began.

**Test.** `DependencyHistoryTest`, `PublishedDependenciesTest`, and in `PageOrderIT` `pageIsOrderedAfterThePurgeOfItsPathOnAnUnreachableShard`, `renderIsRepeatedIfItsInputFollowsAWriteOnTheUnreachableShardOfItsPath` and `pageWithABusyInputIsServedWithoutTheShardOfItsPath`.

**Cost.** While writers keep depending on new writes of a shard that an edge cannot reach, that edge refuses the pages on that shard's paths whose inputs change during every render. It does not tell which shard's writes named it, so it also refuses some whose inputs are independent.
