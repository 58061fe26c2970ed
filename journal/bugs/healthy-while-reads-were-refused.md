# Status was Healthy while every read of a route was refused

**Found by** a model that tested the operator's tools and wrote none of them.

**How it showed.** Edges that had not been restarted after a placement change, or whose `postgres.tables` omitted a column, answered 40 of 40 reads with `row_withheld`. Every node reported Healthy.

**Cause.** Status inferred refusals from lapsed leases. No other cause reached it: neither `overloaded`, `timeout`, `clock_skew` nor `row_withheld`.

**Fix.** Each edge's summary has its served and refused reads of the last 5 s, by cause, from the counters of its metrics. Any refusal makes its region Degraded, and 1% of its reads Failing, so one withheld row does not page anyone in a busy region.
An edge counts only while it has all leases, since a lapse has its own finding. Refusals of a client's own `Candor-After` do not count.
Comparing more settings would have found only these two causes. Origins now also compare their routes, because a [collection's change](leader-removed-collections-that-it-lacked.md) waits while those differ.

**Tests.** `StatusRoundTest.refusedReadsAreNotHealthyAlthoughEveryLeaseIsLive` and `originsWithOtherRoutesDiffer`, `SummaryTreeTest.gatewaysCountRefusedReadsForAFewSeconds`, `CollectionAccessIT`.

**Cost.** None for a read. A summary has one more ignorable field, of about 10 bytes without refusals. A relay of 0.10.0 drops it. The verdict stays for up to 5 s after the last refusal.

**Not covered.** The failures of an upstream are not counted.

## Independent test

A model that wrote none of the fix asked each node of a cluster of 0.10.0 and the new release for its status, under reads and with both commands. All were Healthy. An edge that refused one collection made it Failing.

**Watches.** With a watch of a withheld row as the only client, status stayed Healthy. Counting `stale` events would not do: a watch sends one, however long it is refused, and a fresh one may send nothing. Each heartbeat therefore counts as a read, in the status only.
A watch that is stale only between two heartbeats, or because its own output is backed up, counts as served. The test is `WatchLoopTest.statusCountsTheHeartbeatsOfFreshAndRefusedWatches`. It costs one addition for each group of watches and heartbeat.

A second model checked that count. Watches of an absent key, of a key under constant writes, and with an old or future version left status Healthy.
By the code, fresh watches also raise the number of refusals that is Failing: beside 1,000 of them, about 100 refused reads in 5 s are only Degraded.
