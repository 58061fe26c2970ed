# An invalid file kept the credentials that it had dropped

Recorded by the project, and reproduced by a model that tested access control and wrote none of the code.

**Symptom.** An edit that removed a token, a JWT key or a CA, and also had one invalid entry, revoked nothing. Neither did a file that the node could not read. Status was Healthy.

**Cause.** `FileReloader` kept the whole previous value after any failure.

**Fix.** After a failure, it keeps only what the file still has: the tokens of the valid lines, and those former JWT keys and CAs whose text is there outside comments. An empty or unreadable file has 5 s first, since `curl > FILE` leaves one for a moment. The node keeps its own certificate. Status is Degraded, and `candor_reload_failed` is 1.

**Test.** `RevocationTest` and `CredentialsTest.invalidCertificateSetDropsTheRemovedAuthority`.

**Cost.** An error page saved as `jwks_file` refuses all JWTs, and an unreadable `ca_file` cuts the node off, until the file is corrected.
