# After a promotion, snapshots showed the new balance beside the old price

**Found by** a model that tested the fix for unnoticed promotions and wrote none of it.

**How it showed.** In 6 of 6 trials, for the rest of the old primary's lease.

**Cause.** A checkpoint carried the instant of its fence, proven or not, and so told edges that the shard had no earlier commit.

**Fix.** Only the application's transactions carry their own instant. Any other write takes that of the last proven commit, and a copy is released
only after a proven fence. A new session did not wait for that proof at first, although its predecessor's lease could be live; a model that tested the
connector saw this in the code.

**Tests.** `PostgresFailoverIT.oldPrimaryDoesNotVouchForTheOrderOfCommitsAfterAPromotion`.

**Cost.** A copied table is served only after the next proven fence.
