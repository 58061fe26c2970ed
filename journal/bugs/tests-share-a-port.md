# Two nodes of a test got the same port

**Symptom.** In 1 of 8 runs of `candor-server`'s unit tests on 4 busy cores, `WorkerThreadTest` failed with "runs as EDGE, but its address is a configured origin address".

**Cause.** `TestMesh` bound port 0, closed the socket, and used the number later. The kernel may return that number again, to this JVM or another, and never promised that its UDP port is free.
`ReplicaLinksTest`, one test of `ReplicatedStoreTest` and `PostgresServer` did the same. `ReplicaCluster` avoided the ephemeral range, but did not exclude other JVMs while a replica was stopped.

**Fix.** `TestPorts` returns ports below 6,000, and holds a UDP socket as a lock for each. `PostgresServer` uses `PortReservation`. No assertion changed. `TestPortsTest` failed before.

**Cost.** One file descriptor a port, until the JVM exits. About 75 lines were added and 60 removed.
