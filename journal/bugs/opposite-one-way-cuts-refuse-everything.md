# Two one-way cuts made two connected regions refuse everything

**Found by** a model that tested whole clusters under faults and wrote none of the code.

**Symptom.** One region could only send to the origin, and another only receive from it. They reached each other, and both refused every read.

**Cause.** A subscription and its clock samples needed one link that works both ways.

**Fix.** A gateway without a stream for 2 s also sends its messages to the origins through an edge of another region, and tries the next region every 2 s. The
origin answers directly. Probes stay direct, so an answer to one ends the forwarding. The origin needs its datagram session from before the cut, because a
handshake takes both directions.

**Test.** `PartialPathTest.regionsWithOppositeOneWayCutsServeEachOther`.

**Cost.** While a shard is unreachable, its gateways' control messages are doubled.

**Large values.** No TCP connection crosses such cuts. With a detour's header, a full segment or request exceeded a datagram and took TCP, so one value over 1 KiB
blocked a region's misses. Both now leave room for headers of 128 bytes (`largeValuesCrossOppositeOneWayCutsWithoutTcp`, `fullRequestsCrossOppositeOneWayCutsWithoutTcp`).
Every log pays for that: a segment carries 1,040 bytes instead of 1,168, which is 16% more datagrams for values of 150 bytes. Shrinking only a detour's segments
would leave those that were cut before the fault stuck.

**Purges.** They used only TCP, so POSTs to pages were refused unforwarded. A forwarded message now always takes a datagram, and the origin also confirms a relayed purge in one (`purgesCrossOppositeOneWayCutsWithoutTcp`).
On real processes, a POST took 1.3 s in the region that cannot send to the origin.

**Open.** A restarted gateway gets no session. That needs a TCP stream relayed in datagrams, which was not built. `OneWayCutsIT.restartedGatewayServes` is expected to fail.
Host names of over about 50 characters can exceed the header's room.
