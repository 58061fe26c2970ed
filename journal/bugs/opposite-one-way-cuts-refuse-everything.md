# Two one-way cuts made two connected regions refuse everything

**Found by** a model that tested whole clusters under faults and wrote none of the code.

**Symptom.** One region could only send to the origin, and another only receive from it. They reached each other, and both refused every read.

**Cause.** A subscription and its clock samples needed one link that works both ways.

**Fix.** A gateway without a stream for 2 s also sends its messages to the origins through an edge of another region, and tries the next region every 2 s. The
origin answers directly. Probes stay direct, so an answer to one ends the forwarding. The origin needs its datagram session from before the cut, because a
handshake takes both directions.

**Test.** `PartialPathTest.regionsWithOppositeOneWayCutsServeEachOther`.

**Cost.** While a shard is unreachable, its gateways' control messages are doubled.

**Open.** No TCP connection crosses such cuts. A full segment in a detour exceeds a datagram, so one value over 1 KiB blocks the misses of the region that cannot hear the origin.
Purges use TCP, so POSTs to pages are refused, and a restarted gateway gets no session. `largeValuesCrossOppositeOneWayCutsWithoutTcp` is expected to fail.
