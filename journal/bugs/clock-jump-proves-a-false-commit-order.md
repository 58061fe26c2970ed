# A step of an edge's wall clock could prove a false commit order

**Found by** a model that tested clock faults and wrote none of the code, by reading. Another then showed it on real processes: 18 of 18 steps inverted the order before the fix, and 0 of 67 after it.

**Symptom.** While the databases' clocks disagree, a snapshot or page could show a commit without an earlier one of a lagging shard.

**Cause.** A shard's tick has every commit that returned before its stamp, so a stamp after the receipt of another shard's version proves the order. A step advances the
lease clock by 7 s. A stamp from before the step that arrived after it was translated to the new scale, and so counted as later than every receipt before the step.

**Fix.** After a pause or a step, the stamp must also be later than its end, as for [entity tags](clock-jump-drops-an-entity-tag.md).

**Test.** `CommitCutTest.stampFromBeforeAClockJumpProvesNoCommitOrder`.

**Cost.** Such a read waits for one more delta after a pause of its edge.
