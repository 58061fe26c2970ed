# The first misses over a faulty path to the owner timed out

**Found by** the model that fixed [blocked](owner-behind-a-tcp-black-hole.md) and [slow](slow-path-to-the-owner-refuses-misses.md) paths.

**Symptom.** An edge refused large values for about 4 s after its first such read over a path without TCP, however long ago the fault had begun. A slow path did the same for up to 8 s.

**Cause.** Only a query that timed out started the check of a path, and the edge kept asking the same peer until the verdict.

**Fix.** A read no longer waits for that verdict.

- A query that an owner or relay has left unanswered twice goes to another candidate or relay. That repeats no fill, because they ask the owner.
- A candidate whose copies stop checks its TCP path at once, so it knows by then whether to fetch for itself.
- A ping that has to be repeated starts the check for a slow path. It already took TCP, so this costs no handshake.

A shorter check would repeat fills whenever a link queues for a second. Checking every path in advance needs up to 64 more handshakes for each edge of a mass start.

**Tests.** In `PartialPathTest`: `firstLargeReadLongAfterTcpToTheOwnerFailedIsServed`, `firstReadsLongAfterOnePathToTheOwnerFailedAreServed` and `firstReadsLongAfterARelayFailedAreServed`.
With real processes and TCP dropped for 15 s, 6 of 234 and 8 of 129 reads were refused before the fix, and none after it. Only the simulator showed the slow case.

**Cost.** A query's second repeat takes one more hop. An edge that misses a ping gets four more a second until it answers in time.
