# A few stuck fetches blocked all misses of their shard

**Found by** the project's own review of [read admission](../read-admission.md), which listed it as a cost.

**Symptom.** Once 32 of a loop's fetches were overdue, its other misses of that shard waited behind them, although the owner could answer. Versions that only a paused former owner holds do that for up to 8 s.

**Cause.** `FetchWindow` took every overdue fetch for a sign of a queue.

**Fix.** Every four timely answers exempt one overdue fetch from the window, up to 64 in reserve. A queue delays all answers alike, so it earns no exemptions. Exempting each fetch that a later one has overtaken was rejected by reading:
the owner's hits overtake every fetch that needs the leader, also in an overload.

**Test.** `FetchWindowTest`. Without exemptions, its loop is blocked after 320 fetches.

**Cost.** A holder that becomes late gets up to 64 more fetches from each loop before they wait. If over a fifth of the fetches are stuck, the others still wait.
With a reserve of 256, a paused holder got more than the 400 queries that `FetchFlowControlTest` permits.
