# A table's copy blocked the application

**Found by** a model that tested the PostgreSQL connector and wrote none of it.

**How it showed.** A migration's second ALTER waited for the copy, and queries waited 9 to 12 s behind it. A paused leader's copy kept its lock
without end.

**Cause.** Nothing watched or limited the lock.

**Fix.** The leader ends any copy or scan that has blocked a lock request for 0.2 s, whichever origin began it. The server ends one that is idle or
unread for 30 s. A snapshot releases each table after its rows.

**Tests.** `PostgresCopyIT.copyThatBlocksAMigrationIsEnded`.

**Cost.** Frequent exclusive locks can [starve a copy](periodic-locks-starve-a-copy.md).
