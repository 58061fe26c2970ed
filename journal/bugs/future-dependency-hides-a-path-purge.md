# A dependency on an unreached tick hid the purge of a path

Found by a model that read [the fix for unreachable shards](path-purge-on-an-unreachable-shard.md), and reproduced on real processes by another.

**Symptom.** A path's shard was cut off from all nodes, and its ticks lagged. A write on another shard named a tick that it had not reached, which no node could check. During a render, the path was purged, and an input was written after both that purge and the same tick. The page had the new input beside the old data.

**Cause.** An origin omitted the exact repeat of a published dependency, even if it had not seen that tick sealed. A delta has only the highest tick of each shard, so the repeat hid every purge up to that tick, and the edge saw no reason to repeat the render.

**Fix.** An origin omits only ticks that are known to be sealed. That alone would refuse pages at an edge that starts after a shard's death, because sessions repeat the shard's last versions, and origins report their positions only once a second.
So an origin asks three of its gateways every 500 ms how far they have seen a silent shard, until that covers its published dependencies. The query is the one that a starting origin sends, so the wire format is unchanged.

**Test.** `SilentShardDependencyTest` and `PublishedDependenciesTest`.

**Cost.** If neither an origin nor its gateways have seen a version of an unreachable shard, each write there that repeats it counts as a possible purge. Pages on the unreachable shard's paths are then refused if an input changes during every render.
That takes a version from after the cut, or one from the shard's last second and a restart of that origin and all its gateways. No node can tell such a repeat from the case above.
