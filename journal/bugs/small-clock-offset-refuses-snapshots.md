# An offset of a few milliseconds refused snapshots

**Found by** the project's own record of what the fix for [clock offsets](clock-offset-inverts-commit-order.md) cost.

**How it showed.** In simulation, with keys that changed every 240 ms and offsets of 5 to 40 ms, 22 to 33 of 500 snapshots got 503 `clock_skew`.

**Cause.** Any offset over 2 ms discarded the instants, and the proof by stamps needs rows that are unchanged for a round trip.

**Fix.** If the clocks differ by at most `m` instants, a commit that preceded one of instant `i` has an instant of at most `i + m`. Up to `m = 2`, a snapshot
is cut by instants, and a version that stays current through `i + m` needs no stamp. None of those snapshots is refused now.

**Open.** Rows that change in every instant on two shards are still refused. If the database's clock is wrong, their order is unknown. If only the origin's
is, it is right, but the edge gets the same measurement in both cases. Origins would have to compare the databases with each other.

**Tests.** `CommitOrderTest.smallOffsetIsOrderedByInstants`; expected to fail: `smallErrorOfAnOriginsClockRefusesNoRowsThatChangeInEveryInstant`.

**Cost.** Such a snapshot waits for up to 50 ms more than one with equal clocks.
