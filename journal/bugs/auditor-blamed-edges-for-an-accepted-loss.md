# The auditor blamed correct edges after an accepted loss

**Found by** a model that tested the operator's tools and wrote none of them.

**How it showed.** After `candor store accept-loss`, the auditor reported an integrity violation for each canary key of that shard, although no canary write was lost.

**Cause.** The command gives every key a new version. The checker explains such versions only by a recorded fault, which a client cannot know.

**Fix.** `AcceptedLosses` knows such a version by its jump of ticks and its index 0, and adds a write with it to the round's history. If its body is not the last acknowledged one, that is one violation of durability, which names the shard and no edge.
Supplying a fault instead would have excused any body at any version for the whole round.

**Test.** `AcceptedLossesTest`, which also shows that a second body at that version, or an edge that stays behind it, is still a violation.

**Cost.** None.
