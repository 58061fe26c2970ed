# A large transaction or a leader change lapses a PostgreSQL shard's lease

**Found by** the project's own measurements.

**How it showed.** An UPDATE of 300,000 rows refused all tables for 1 to 4 s. A new leader can need longer than a lease for its first fence.

**Cause.** Fences follow all earlier transactions in one stream, and the slot has one reader.

**Open.** Not attempted. Fences would have to overtake a transaction whose tables are withheld, and a follower would need its own slot. The reads are
refused, never wrong.

**Tests.** Expected to fail: `PostgresCopyIT.largeTransactionRefusesNoOtherTable`. Whether a leader change outlasts the lease depends
on the machine, so it has no test.
