# `accept-loss` can stay below the jumps that no reachable node saw (open)

**Found by** a model that read the [jump](accepted-loss-lowered-versions.md); another reproduced it.

**How it shows.** A single shard's only surviving witness was paused while two losses were accepted. After a third restore and `accept-loss`, a restarted edge served a lower version than before. A request with the lost version in `Candor-After` is refused.

**Cause.** The new incarnation begins one jump above the store and the witness, and the lost one was two jumps above them.

**Why no rule fixes it.** The lost history began with the same store and the same witness, and applied the same rule twice. Only the wall clock differs, so the rule would have to add a whole jump for every few seconds of that clock, which exhausts a tick's 18 digits within a year.
A smaller jump would no longer cover a corrected clock. Another shard that ran after those jumps stores them in its ticks, and raises the new incarnation if it is reachable.

**What was built.** A new incarnation began at no fewer than one jump for each 17 minutes of the wall clock. In a unit test, that fixed acceptances an hour apart, but not a minute apart.
It was not kept: ticks would pass 2^53, which JSON readers round, within 3 years, and a clock that is wrong by centuries would exhaust them.

**Test.** `OriginNodeTest.acceptedLossExceedsTwoAcceptedLossesThatNoWitnessSaw`, which is expected to fail.
