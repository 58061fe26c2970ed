# With UDP blocked, each new session lapsed the leases

**Found by** a model that tested the mesh and wrote none of it.

**Symptom.** A minute after a certificate renewal, an edge refused reads for about 2 s.

**Cause.** A session that fell back to TCP was never renewed, and its successor sent UDP for 1.6 s before it fell back too.

**Fix.** The renewal precedes the fallback, and the link remembers that UDP is blocked. Once that is confirmed, datagrams also wait for the next TCP
connection's handshake. A blocked link resolves its host again, in case the address is outdated.

**Test.** `BlockedUdpTest`.

**Cost.** One more TCP connection to a peer that returns after a silence.
