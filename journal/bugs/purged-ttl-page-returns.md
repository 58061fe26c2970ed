# A purged ttl page returned when the lease lapsed

Found by a model that tested the reverse proxy and wrote none of it.

**Symptom.** Files were deleted and purged, and both edges answered 404. After the origin was killed, one edge served 7 to 10 of the 20 again.

**Cause.** Without a lease, an edge serves a `ttl` page unless it has seen a purge, which it told from the entries that a validation binds to the page. An owner's copy of another edge's render has none, nor has a copy from a stopping edge. So those never looked purged.

**Fix.** Such a page gets its path's entry when it is stored. If the recent deltas cannot show that the path is unchanged, any later tick counts as a purge. An edge that hands an unpurged page over names its own received tick in it, since the receiver's deltas reach back only for a second. A validation that finds a page superseded also marks it.

Marking alone would have passed the first case, but not a purge that no read follows.

**Test.** `TtlPageTest.ownerDoesNotServeAPurgedCopyThatItNeverValidated` and `copyFromAStoppingEdgeIsServedWithoutALeaseUnlessItIsPurged`.

**Cost.** One lookup when a `ttl` page is stored. An owner's copy of a render that took over a second is rendered again without a lease, unless a read there has validated it.

## Independent test

The tester is a model that wrote none of the change, and used real processes. It read the change and repeated the original case, which passed. It tried no further faults.
