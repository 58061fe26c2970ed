# An edge that starts beside empty origins keeps their cluster ID

**Found by** a model that read the [return to a former ID](edge-kept-the-id-of-empty-origins.md); another ran it.

**How it shows.** All origins start without their volumes and create an ID, and an edge starts for the first time. Back on their own directories, the origins are refused by that edge, and a cluster's only shard answers `cluster_conflict`. No read after their return was served, and nothing was lost.

**Cause.** The edge has never seen the true ID. To it, the origins have left its cluster for foreign directories, which it must refuse.

**Why it stayed open.** It could follow a majority of the origins if it has seen no write. But an edge that was cut off has seen none either, and would then drop acknowledged writes, or serve another cluster's data.

**Fix.** [Explicit bootstrap](../identity.md#explicit-bootstrap): origins on empty directories do not serve, and the edge has its ID in its settings.

**Test.** `BootstrapTest.singleCopyRefusesAnEmptyDirectoryAndAnEdgeFollowsItsReturn`.
