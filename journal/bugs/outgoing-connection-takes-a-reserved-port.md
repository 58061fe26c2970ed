# An outgoing connection took a reserved port

**Found by** a model that built Candor on a fleet's hosts.

**How it showed.** On 3 of about 65 new hosts, `candor aot-cache` failed with "Address already in use" for a port of its scratch cluster. An edge's warm-up and `cluster up` reserve ports in the same way.

**Cause.** `PortReservation` tested its ports once, and relied on their lying below the default ephemeral range. Where a host has a wider range, an outgoing connection can take one before its node listens.
We first suspected that the two training runs had chosen the same ports, but their UDP locks exclude that. The hosts' range is 16384 to 32767. In a network namespace with the range 10000 to 32767 and 1,000 changing connections,
three of three runs failed with the same messages, and likewise on even ports, which Linux prefers for connections.

**Fix.** On Linux, each reserved TCP port in or above the ephemeral range stays bound, with `SO_REUSEADDR` and without listening. A node can listen beside such a socket, but no connection gets its port. Three of three runs then passed, and so did 50 new hosts.

**Test.** `PortReservationTest.ephemeralPortStaysBoundAndANodeCanListenOnIt`.

**Cost.** Four more file descriptors for each node, only on such hosts. The mesh's UDP port is not held, so another program's unbound UDP socket can still take it there.
