# A write of unknown outcome took effect after the read that settled it

**Found by** a model that checked clients' histories, and by one that tested the clients. Neither wrote any of the code.

**How it showed.** A single copy was suspended for 33 s. A `put` threw `OutcomeUnknownException`, and a read 15 s later got 404. The client's kernel then retransmitted an attempt, which was written.
A restart did the same if the ticks led the wall clock. There, a session's fence also stayed in the shard's future, and its writes got 400 `unknown_dependency` for as long as the outage had lasted.

**Cause.** Clients and forwarding origins bound an attempt by extrapolated ticks, but ticks could stand still. A suspend of any length counted as 7 s. A start took the higher of the wall clock and the stored ceiling, so any lead over the wall clock hid that much downtime. Each step of a wall clock adds 7 s to the lead.

**Fix.** An outage advances the ticks by its duration, or by 110,000, and no client extrapolates further than that.

- `TickClock` adds the part of a suspend that the lease clock's jump omits.
- `ClockOffsetFile` stores the offsets of the ticks and of the wall clock from the monotonic clock. A restart in the same boot, with the same wall offset, resumes the ticks exactly.
- Otherwise no clock is trusted, and the first epoch begins 110,000 above the ceiling. A replica that hears its serving leader takes that one's tick instead.

| Alternative, not built | Why not |
| --- | --- |
| Store only the lead over the wall clock | A clock that is set back during the outage hides it, and one that is corrected from 1970 adds decades |
| Skip 120,000 ticks or more | That passes the retention of idempotency keys, so a write of each active client, on every shard, could not be repeated |
| Skip at every cold start | Two restarts in a row would pass that retention too, and ticks would run away in a crash loop |
| An attempt names the reported tick that it extrapolates, and a later epoch refuses it | It needs new clients, and leaves the fence in the future |

**Tests.** `DowntimeTicksTest`, `TickClockTest` and `ShardClientTest.longAttemptDoesNotExtrapolateAnOldTick`.

**Cost.** One small file, which is written when an offset changes by a second. After a reboot of a whole shard, or a forward step of a wall clock, all shards' ticks jump by up to 110 s, and each active client repeats one attempt. A lead now outlasts restarts.

**Open.** The offsets are saved once a second, off the mesh thread, and an earlier release saved none. A lead that a peer passed on in the last second before a crash is therefore lost, as is the lead at an upgrade. That matters only if no origin with current ticks is reachable at the next start.
Saving before each seal would let a stalled disk stop the mesh thread. Expected to fail: `DowntimeTicksTest.ticksCountTheDowntimeIfTheirLeadWasNotSaved`.

## Independent test

A model that wrote none of the change stepped a leader's wall clock before a failover of 20 s. The ticks counted it with an edge in reach, and [stood still without one](ticks-stood-still-in-a-failover.md).
Reboots of a whole cluster under load, with their jumps, showed no wrong read.

**Later.** The stored ceiling now [reveals a lead that was not saved](missed-jump-hid-the-downtime.md).
