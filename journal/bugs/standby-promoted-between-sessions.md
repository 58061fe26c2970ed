# A standby that was built and promoted while no origin ran went unnoticed

**Found by** a model that ran the manual's assumptions on real processes and wrote none of the code.

**How it showed.** All reads were stale, with a Healthy status, as long as the former primary ran.

**Cause.** Standbys were known only from their connections during a session.

**Fix.** `PhysicalSlots` stores which slots a poll has seen active. At a session's start, any other inactive slot that has advanced beyond the stored transaction refuses the shard, until it is active again or its name is ignored. Its removal does not end that.
Counting every inactive slot lost, because a forgotten or newly reserved one would stop a healthy shard.

**What cannot be told apart.** A standby without a slot leaves no trace on the primary, so that execution equals one without a standby. The same holds for a slot that is dropped before an origin returns.
A logical replica that takes over looks like any subscriber that stops, and an ignored standby that is promoted like one that is shut down. These stay among the assumptions.

**Tests.** `PostgresUnseenSuccessorIT.slotThatWasUsedWhileNoOriginWasConnected...`, and for the remainder `standbyWithoutASlot...`.

**Cost.** One query a second. A WAL archiver that uses a new slot only while no origin is connected needs its slot's name ignored once.
