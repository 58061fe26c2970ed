# A clock offset inverted commit order

**Found by** the fleet audit, which stepped an origin's clock by a day and counted 61 inverted snapshots. Models that tested the PostgreSQL
source and wrote none of it found the other cases.

**Symptom.** Snapshots showed the new balance beside the old price. With a database 60 ms behind, 234 of 242 did. Beyond 100 ms they carried
`Candor-Order: declared`, which pages and watch events dropped. The promise had been weakened to match.

**Cause.** An offset under 100 ms was ignored although it was measured. A larger one switched the order off instead of refusing. Instants were also
limited by the origin's wall clock, so a wrong origin disturbed correct databases.

**Fix.** Each delta carries the bounds that the last 2 to 4 s of fences prove for the database's offset from its origin. `ClockEvidence` compares the
shards of a snapshot by these bounds and by their stamps. If they disagree, the snapshot needs a proof without clocks. Commit B was sent before the edge received it,
and a tick has every commit that returned before its stamp. So a version that is current at a stamp after B's receipt hides no commit that preceded B.
If a key changes first, the read starts again, and after 1.8 s gets 503 `clock_skew`. The header and the audit's exemption are gone.

**What stays an assumption.** Two commits on different databases leave no trace of their order but their timestamps. An edge can compare two clocks only to
within its round trips and 50 ms. Origins compare them more finely, but through their own wall clocks, which NTP leaves a millisecond or two apart. An offset
under 2 ms, or a small one that a database shares with its origin, is therefore indistinguishable from none. Always using stamps would remove the assumption,
but would refuse every snapshot of two shards' rows that each change once per round trip.

**Tests.** `CommitOrderTest`, `PageInputsTest.snapshotWithSkewedClocksIsServedOnceStampsProveItsOrder` and `DatabaseClockTest`.

**Cost.** While clocks disagree, a snapshot is refused if rows of two of its shards each change about once per round trip. An origin's clock that is wrong by
more than 2 ms and less than the edge can exclude has the same effect. A delta grows by about 4 bytes.
