# A standby that outlived its upstream was expected twice

**Found by** a model that tested the PostgreSQL connector and wrote none of it.

**How it showed.** The shard stayed refused after a cascaded standby had moved to the primary, or had been promoted.

**Cause.** A dead host's last answer still listed the connection. It was taken for the newer of two, and a new timeline inherited it.

**Fix.** Connections are ordered by their first appearance. A host's connections count only if it answered in this session and follows this timeline.

**Tests.** `ConnectedStandbysTest.standbyThatMovesFromItsDeadUpstreamToThePrimaryIsOneStandby`,
`PostgresListedStandbyIT.promotedStandbyIsNotExpectedBecauseOfItsDeadUpstream`.

**Cost.** None.

**Later.** The [closed set of hosts](../postgres-hosts.md) replaced this mechanism and its unit tests.
