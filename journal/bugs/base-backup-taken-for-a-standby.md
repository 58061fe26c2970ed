# A base backup with its own name stopped a shard for good

**Found by** a model that tested the PostgreSQL connector and wrote none of it.

**How it showed.** With no standby, and a role without `pg_read_all_stats`, every read was refused from the backup on, also after the GRANT.

**Cause.** That role sees only the name of a replication connection, so the backup was remembered as a standby that had left.

**Fix.** Every role sees the process IDs in `pg_stat_progress_basebackup` and the temporary slot of `pg_basebackup`. A name is forgotten once all its
connections have shown one of them.

**What still refuses.** To that role, `pg_receivewal` under another name, or a backup with its own slot, looks like a standby that may be promoted.

**Test.** `ConnectedStandbysTest.hiddenNameIsForgottenOnlyIfAllItsConnectionsWereBackups`.

**Cost.** None.

**Later.** The [closed set of hosts](../postgres-hosts.md) replaced this mechanism and its unit tests.
