# Excluding one stolen key needed a new CA

Recorded by the project as a limit of its threat model.

**Symptom.** The holder of an edge's key could read every key and forge stamps until every node had gone through three steps of a CA rotation.

**Cause.** Nodes trusted every certificate of the CA.

**Fix.** `security.revoked_file` lists certificates whose keys a node refuses. It is reloaded with the others, so established peers are verified again within 60 s. It holds PEM certificates, because a CRL would need the CA's key, a command and an expiry.

**Test.** `CredentialsTest.revokedKeyIsRefusedAlsoIfTheListIsDamaged`.

**Remainder.** Before the theft is known, the thief's handshake is the edge's own, and no node can tell them apart. Clients do not read the list.

**Cost.** One setting. An unreadable list may revoke any key, so it cuts its node off (`unreadableFileDoesNotHideARevocation`).

**Independent test.** A model that wrote none of the fix revoked one of three replicas and one of three edges. Writes and the other edges went on. The revoked edge got new values until about 60 s later, and then refused reads.
