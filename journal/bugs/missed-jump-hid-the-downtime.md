# A jump that the clock had missed hid the downtime

**Found by** the models that built and tested the counting of downtime in [an outage](ticks-stood-still-in-an-outage.md) and [a failover](ticks-stood-still-in-a-failover.md).

**How it showed.** The ticks jumped in the last second before a stop, or in a leader's last 200 ms. The next epoch began at the stored ceiling, so the ticks stood still during the downtime, and a delayed write could take effect after the read that settled it.

**Cause.** The clock of the next epoch lacked the jump. The ceiling had it, but no time to which it belonged.

**Fix.** `TickClock` remembers the last tick at which it was known to have every jump: that of the leader's last report, or of the last comparison of the saved offsets, which is their file's modification time.
If the ceiling is over 2 s beyond that tick, the epoch begins above the ceiling by the time since then, up to 110,000. That time bounds the downtime, whether or not it exceeds the jump.

| Option | Why not |
| --- | --- |
| Compare the ceiling with the present clock | A downtime that is longer than the jump hides it |
| Always add that time | Each failover and restart would give all shards a lead of up to 1.5 s more |
| Save the offsets before each seal | A stalled disk would stop the mesh thread |

**What remains.** A jump of under 2 s is still missed, and so is the lead under 0.10.0, which saved no offsets. A follower that missed a jump, and is then restarted more than the jump's length later, has a file that is newer than the ceiling.
Each matters only if no origin with current ticks is reachable.

**Tests.** `DowntimeTicksTest.ticksCountTheDowntimeIfTheirLeadWasNotSaved` and `OriginNodeTest.ticksCountTheDowntimeOfAFailoverRightAfterAClockStep` were expected to fail. The helper that edits the offsets now keeps their file's time. `TickClockTest` covers the bounds, and 1,000 seeds of the simulator pass.

**Cost.** One change of a file's time a second, without a sync. A file of 0.11.0 has an old time, so the first start after the upgrade skips up to 110 s, unless a replica serves. Each active client then repeats one attempt.

## Independent test

A model that wrote none of the fix read it, and upgraded and restarted single copies on real processes, which served at once. It did not force a missed jump there.
The changed helper is as strict: the assertion is the same, and a file that lacks a jump was last compared before that jump.
