# A second cluster was admitted to a database

**Found by** a model that tested the whole stack and wrote none of it.

**How it showed.** A moved directory left its old slot without an error, and a refused cluster got in after a promotion.

**Cause.** Only an empty store looked for other slots, and a promoted standby has none.

**Fix.** Every session looks. The publication's comment names the slot and timeline, if the role owns it. If it does not, the first cluster on the
promoted server wins, and the other is refused.

**Tests.** `PostgresStoreIT.clusterIsRefusedBesideAnotherSlotOrAfterAnotherClustersFailover`.

**Cost.** Each session looks up the slots, and may write the comment.
