# Status was Healthy while every read of a route was refused

**Found by** a model that tested the operator's tools and wrote none of them.

**How it showed.** Edges that had not been restarted after a placement change, or whose `postgres.tables` omitted a column, answered 40 of 40 reads with `row_withheld`. Every node reported Healthy.

**Cause.** Status inferred refusals from lapsed leases. No other cause reached it: neither `overloaded`, `timeout`, `clock_skew` nor `row_withheld`.

**Fix.** Each edge's summary has its served and refused reads of the last 5 s, by cause, from the counters of its metrics. Any refusal makes its region Degraded, and 1% of its reads Failing, so one withheld row does not page anyone in a busy region.
An edge counts only while it has all leases, since a lapse has its own finding. Refusals of a client's own `Candor-After` do not count.
Comparing more settings would have found only these two causes. Origins now also compare their routes, because a [collection's change](leader-removed-collections-that-it-lacked.md) waits while those differ.

**Tests.** `StatusRoundTest.refusedReadsAreNotHealthyAlthoughEveryLeaseIsLive` and `originsWithOtherRoutesDiffer`, `SummaryTreeTest.gatewaysCountRefusedReadsForAFewSeconds`, `CollectionAccessIT`.

**Cost.** None for a read. A summary has one more ignorable field, of about 10 bytes without refusals. A relay of 0.10.0 drops it. The verdict stays for up to 5 s after the last refusal.

**Not covered.** The `stale` events of watches, and the failures of an upstream, are not counted.
