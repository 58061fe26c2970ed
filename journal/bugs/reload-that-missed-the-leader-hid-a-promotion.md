# A reload that missed the leader hid a promotion

**Found by** a model that ran the manual's assumptions on real processes and wrote none of the code.

**How it showed.** A standby was listed again, but only the followers got SIGHUP. After its promotion, all reads were stale, and the status was Healthy.

**Cause.** Each leader used only its own hosts and ignored names.

**Fix.** Replicas exchange both in an ignorable `HostsReport`. `HostAgreement` applies the union of the hosts and the names that all ignore, and the status names a replica whose settings override the own ones.
A replica that has been silent for 5 s does not count. Nor do the hosts of one that shares no host, since those may be its local proxies.

**What remains.** If only silent replicas, or none, got the reload, the leader sees what it would see without one.

**Tests.** `HostAgreementTest` and `PostgresUnseenSuccessorIT.standbyThatOnlyAFollowerListsIsFollowedAfterItsPromotion`.

**Cost.** Removing a host or ignoring a name takes effect only once every running replica has it.
