# An overdue purge could stamp an instant that the clock had skipped

**Found by** a model that read the code. A unit test confirmed the stamp; no run of real processes showed a stale read.

**How it showed.** After a step of an origin's wall clock, its stamps lay 570 ms after the last instant before the step, until a pending purge was written.

**Cause.** A step advances the lease clock by 7 s, and peers rely on no stamp lying in between. The time at which a purge is overdue was computed before the step, and limited the stamps after it. An edge translates such a stamp with an earlier clock sample, so a delayed delta counts as fresher than it is.

**Fix.** A limit that precedes the end of the last jump yields no stamp at all.

**Test.** `PurgeServiceTest.noStampLiesInTheTimeThatAJumpOfTheClockSkipped`.

**Cost.** None: such a stamp had already expired for a peer with a current sample.
