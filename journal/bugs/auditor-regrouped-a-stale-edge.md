# The auditor missed a stale edge when the fleet's size changed

**Found by** a model that tested the operator's tools and wrote none of them.

**How it showed.** An edge served only cached answers for 30 s while a ninth edge was listed. The report said 9 of 9 checked, and no violation.

**Cause.** An edge's group was its hash modulo the number of groups. A new number moved nearly every edge to keys that it had not cached, which it rightly refused. The rotation also went by position in the list of non-empty groups, so it could skip or repeat one.

**Fix.** An edge keeps its first group, also while it is unlisted for up to a day. New edges fill the groups that have room, and then new ones. The rotation goes by the groups' indexes.

**Test.** `CanaryKeysTest.edgesKeepTheirGroupsWhileOthersComeAndGo`.

**Cost.** One map entry for each edge. After a fleet shrinks, its groups are smaller instead of fewer.

**Not covered.** A restarted auditor misses an edge that was already stale.

## Independent test

A model that wrote none of the fix showed that gap with two edges in one group (`AuditorIT.restartedAuditorCatchesAnEdgeThatWasAlreadyStale`, expected to fail). Saving the groups would therefore not close it: each run also has new keys, because a write of the previous run may still take effect.
A fix must save the groups, and probe the previous run's keys with a check that tolerates those writes. It was not built.

**Later.** A restarted auditor now [continues the previous run](restarted-auditor-missed-a-stale-edge.md).
