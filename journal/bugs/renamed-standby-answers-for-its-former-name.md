# A listed standby with an ignored name answered for its former name

**Found by** a model that read the PostgreSQL connector while it fixed other bugs.

**How it showed.** A listed standby took a name in `ignored_standbys`, and the shard was refused. An unlisted standby then took the old name at the same
address. After a reconnect of the origin, while the listed one did not replicate, the other's promotion went unnoticed and reads were stale.

**Cause.** Connections with an ignored name are not recorded, so the host kept its old identity. Only the session's memory knew that it had changed.

**Fix.** The checkpoint omits the identity of a host that has shown another one. A proven host whose name alone changes to an ignored one retires its old name.

**Tests.** `ConnectedStandbysTest.hostWithAnotherNameDoesNotAnswerForItsFormerOneInALaterSession` and
`ignoredNameRetiresTheFormerOneOnlyIfNothingElseHasChanged`, `PostgresListedStandbyIT.listedStandbyMayTakeAnIgnoredName`.

**Cost.** If a session ends between the two polls that show a rename on the standby and on its upstream, the old name counts as missing.

**Later.** The [closed set of hosts](../postgres-hosts.md) replaced this mechanism and its unit tests.
