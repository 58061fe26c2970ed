# Forwarded writes depended on the settings for clients

Found by a model that tested access control and wrote none of the code.

**Symptom.** With `http.tls: false`, origins of a secured cluster sent each other values and the write token in cleartext. With `http.certificate_file`, every batch and purge for another shard failed.

**Cause.** Origins forward to the client port, and took its scheme, certificate and `url` as clients do.

**Fix.** With certificates, an origin always dials the peer's own host and port with TLS, and offers the ALPN protocol `candor-forwarding`. A port that gives clients cleartext or another certificate answers that with the node's own. Earlier releases ignore the protocol, so default settings upgrade host by host.

**Rejected.** The admin port may be on loopback, and peers do not know it. A new port needs new firewall rules. SNI cannot differ from the URL's host in the JDK's client; ALPN too needs a wrapper of its engine, but leaves the host name check as it is.

**Test.** `ForwardingSecurityIT`.

**Cost.** Forwarding bypasses `shards[].url`. With `http.tls: false`, an upgraded origin cannot forward to one that is not.

**Independent test.** A model that wrote none of the fix forwarded batches between two shards of three replicas with host names, while leaders were stopped and killed. It did so with `http.tls: false` and a `shards[].url`, with a `url` that never answers, with a public certificate, and with four origins of 0.10.0 under default TLS. The first and last runs also replaced the CA. Every batch got 200, and nothing connected to a `url`.
