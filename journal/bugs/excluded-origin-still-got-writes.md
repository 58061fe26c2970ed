# An excluded origin went on receiving writes and the write token

Found by a model that tested access control and wrote none of the code.

**Symptom.** 100 s after its CA was removed, an origin still stored every forwarded batch.

**Cause.** `OriginForwarder` kept one HTTP client, whose busy connections were never verified again.

**Fix.** Each reload of the certificates replaces the client and its TLS sessions. Writes in progress keep the old one, which closes after 30 s.

**Test.** `ForwardingSecurityIT.forwardsBesideAPublicCertificateUntilThePeerIsRevoked`.

**Cost.** New handshakes after a reload.
