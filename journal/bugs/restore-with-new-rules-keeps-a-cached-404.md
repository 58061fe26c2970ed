# A restore with new placement rules left a cached 404

**Found by** a model that read the store's code, and reproduced by another.

**How it showed.** A shard was restored from a backup, with no write lost, and started with a rule that moved an absent key. The key was then written on its new shard.
An edge with the earlier rules, which was paused across that start and one more, went on serving its cached 404.

**Cause.** A placement update invalidates all absent keys in the tick above the store's ceiling. After a restore, edges have passed that tick. The epoch's first delta covered it,
but a repair from the edge's own tick did not.

**Fix.** The epoch that follows an update invalidates the absent keys again at its start tick, which is above every position that its chain covers.

**Test.** `EpochStartTest.placementUpdateOfARestoredStoreInvalidatesAbsentKeysAboveAnEdgesTick`.

**Cost.** One more record of 1 MiB for each placement update, and one more revalidation of cached 404s if the shard restarts before its next commit.
