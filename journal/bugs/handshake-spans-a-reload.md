# A handshake that spanned a reload kept a removed CA's peer for a day

Found by a model that wrote none of the code, by reading the transport. The cause is in 0.6.0 too.

**Symptom.** A peer finished TLS, the node removed the peer's CA from `ca_file`, and the peer then sent its hello. The node admitted it. The docs say that mesh peers are verified again within 60 s of a reload.

**Cause.** A reload shortens the lifetime of the connections and sessions that exist. The hello creates a datagram session with a new lifetime of 24 hours. A peer has 10 s to send its hello, so one with a stolen key can always have a handshake pending.

**Fix.** A connection records the generation of the credentials when TLS starts, and closes if the hello arrives under another. Giving the session its connection's remaining lifetime would save the redial, but would admit the peer for 60 s more.

**Test.** `PeerAdmissionTest.handshakeThatSpansTheRemovalOfItsAuthorityCreatesNoSession` failed before. The 24 hours were read from the code, not waited for.

**Cost.** Each handshake that is pending at a reload is dialed again after 100 ms, and loses its queued messages, as any broken connection does. 9 lines were added.
