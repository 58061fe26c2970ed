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

## Independent test

A model that wrote none of the fix ran it on real processes with PostgreSQL 16.14. The slots of a listed and an ignored standby, and a reserved one, refused nothing across restarts and crashes of the origin and the primary. It found and fixed these:

| How it showed | Cause | Fix | Test in `PostgresUnseenSuccessorIT` |
| --- | --- | --- | --- |
| The origin's slot was invalidated during the outage. Reads were stale, with a Healthy status | A session that began with a snapshot counted no slot | The stored transaction counts on the same timeline. The session's first write contains the unexplained slots, since it replaces that transaction | `unseenSlotRefusesTheShardAfterASnapshot` |
| Under load, the existing test got 200 after it had dropped the slot | A slot is active while a command drops or advances it, and a poll took that for its standby's return | Only a WAL sender past its start explains a slot | `slotThatWasUnseenDuringAPause...` |
| The origin was paused for 1.1 s and kept its session. Reads were stale, with a Healthy status | Only a session's first poll counted slots | Each poll after a gap of over 1 s does, from the LSN of the previous one. That costs one more query a second | The same |

A store of 0.10.0 knows no slots. If an ignored standby advances its slot and stops while the only origin is being upgraded, the shard is refused until that standby returns or the slot's name is ignored.

A second model, which wrote none of those fixes, reran their cases. The shard was refused after a snapshot, and after a pause of 1.7 s. Six failovers without loss, an upgrade, and a role that is no superuser needed no operator.
Two cases still gave stale reads with a Healthy status. They are known issues, and have no test of their own:

- The standby was promoted before it had reported a position. Its slot then has no `restart_lsn`, like one that was never used.
- It was built and promoted within a pause of 0.67 s, which is no gap in the polls. This was seen once, and its slot may have lacked a position too.

Both were [fixed later](slot-changed-in-a-short-gap.md).
