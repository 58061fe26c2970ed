# An invalid certificate renewal was used

**Found by** a model that tested the operator's tools and wrote none of them.

**Symptom.** A certificate from an untrusted CA was logged as ignored, but the client and admin ports presented it. An origin accepted one for another host, and
75 s later edges refused its shard.

**Cause.** The HTTP ports loaded the node's files with a second reloader, which checked no CA. An origin's host was checked only at the start.

**Fix.** The ports use what `Credentials` has accepted, and each reload checks the host.

**Test.** `NodeSecurityTest` and `PeerAdmissionTest.originIgnoresARenewalForAnotherHost`.

**Cost.** None.
