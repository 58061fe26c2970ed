# A page from two snapshots inverted commit order

**Found by** a model that tested the whole stack and wrote none of it.

**Symptom.** With plain SQL writers, correct clocks and one shard 200 ms farther away, 145 of 563 pages showed the new balance beside the old price.

**Cause.** `Validation` compared a page's snapshots only by ticks, which order declared dependencies and nothing else.

**Fix.** An input must also be unchanged through a tick whose stamp follows the edge's receipt of the other snapshots' inputs
([the proof](clock-offset-inverts-commit-order.md)). Otherwise the render is repeated. `StampHistory` keeps receipt times at a resolution of an eighth of their
age, so that a slow render is not refused for joining an old input with one that keeps changing. The rounding only demands a later tick, never an earlier one.

**Test.** `PageInputsTest.joinedSnapshotsFollowCommitOrder`.

**Cost.** After a write, such a page waits for up to a round trip to its farthest shard. An edge keeps up to 44 KiB more for each PostgreSQL shard.
