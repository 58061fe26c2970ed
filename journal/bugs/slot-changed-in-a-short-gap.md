# A standby's slot did not count without a position, or after a short pause

**Found by** a model that tested [the counting of slots](standby-promoted-between-sessions.md) and wrote none of it.

**How it showed.** A standby with a slot was promoted before it had reported a position, or within a pause of the leader of 0.67 s. Reads were stale, with a Healthy status.

**Cause.** A slot counted only if its `restart_lsn` had passed the last poll's LSN, and only after a gap of over 1 s, which was the interval of those polls.

**Fix.** The slots are polled with every fence, and their names are stored. After a gap, a slot counts if it is new or has advanced since the previous poll. A gap is a delay of 100 ms beyond `fence_interval` and the session's fastest fence, about 150 ms in all by default.
It is measured from the start of one query to the end of the next; a pause between the clock's reading and the query was missed before.

A fixed threshold would make every poll of a distant database a gap. Without any threshold, each `pg_create_physical_replication_slot` and `pg_replication_slot_advance` would refuse a healthy shard.

**What cannot be told apart.** A standby that is connected only between two regular polls leaves the same row as `pg_replication_slot_advance`. One that never reports to a slot which an origin had already seen leaves the row as it was, like a standby that never connects; only `inactive_since` of version 17 differs, which a restart of the server also changes.
Both are standbys that no origin has seen, for which `standbyWithoutASlotThatIsPromotedWhileNoOriginIsConnectedIsNoticed` is expected to fail.

**Tests.** `PhysicalSlotsTest`, and in `PostgresUnseenSuccessorIT`: `slotWithoutAPositionThatAppearsBetweenTwoSessionsRefusesTheShard` and `slotThatAdvancesWithinAShortPauseRefusesTheShard`. Both failed before.

**Cost.** One more round trip for each fence, and two queries a second fewer. A slot that is created or advanced by a command during a gap refuses the shard until a client uses it, or its name is ignored. The checkpoint has a suffix with the names, which 0.11.0 ignores.

## Independent test

A model that wrote none of the fix ran it on real processes with PostgreSQL 18. These refused nothing, also after restarts of the origin and the database: another application's logical slot, a reserved physical slot, and `pg_basebackup --create-slot`.
Three switchovers between two servers that each had a slot for the other needed no operator.
