# The origin's role hid the server's asynchronous commits

**Found by** a model that tested the PostgreSQL connector and wrote none of it.

**How it showed.** The server had `synchronous_commit = off`, and only the origin's role had it on. The shard was served, and crashes lost acknowledged commits.

**Cause.** The check took its own session's `reset_val` for the server's value.

**Fix.** A connection records where its value came from. If that was a role, the database or the URL, and no setting covers the whole database, the check reads the server's command line and configuration files. Without the privilege for both, it is an error.

**Test.** `PostgresServerSettingsIT.settingOfTheOriginsRoleDoesNotHideAsynchronousCommits`.

**Cost.** A role that is no superuser and has its own setting needs an upgrade step.
