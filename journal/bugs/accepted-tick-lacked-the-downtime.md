# The shard was rolled back again right after `accept-loss`

**Found by** a model that tested restores and wrote none of that code.

**How it showed.** A backup from before an earlier accepted loss was restored, and an edge followed it before the witness reported. `accept-loss` succeeded, and that edge's position stopped the shard again.

**Cause.** The clock had followed the witness's last tick, which had a jump but lacked the downtime. Without its jumps, the accepted tick preceded the edge's.

**Fix.** The acceptance also begins above the store's ceiling with those jumps added.

**Test.** `OriginNodeTest.acceptedLossCoversAnEdgeThatFollowedTheOldDiskAfterTheWitnessStopped`.

**Cost.** None.
