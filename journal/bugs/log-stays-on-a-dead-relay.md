# A log stayed on a dead relay after a one-way cut

**Found by** a model that tested the fix for detours and wrote none of it.

**Symptom.** With only the origin's direction to a region cut, the relay was killed. The region kept its lease through another one, and every miss timed out.

**Cause.** A report goes both directly and over the detour. If the detour was 50 ms slower, each copy on it was dropped as overtaken, with its path.

**Fix.** Detoured reports are ordered apart from the direct ones, and answered.

**Test.** `PartialPathTest.logLeavesADeadRelayWhileDirectReportsOvertakeTheDetour`.

**Cost.** None.
