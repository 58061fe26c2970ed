# A large transaction or a leader change lapses a PostgreSQL shard's lease

**Found by** the project's own measurements.

**How it showed.** An UPDATE of 300,000 rows refused all tables for 1 to 4 s. A new leader can need longer than a lease for its first fence.

**Cause.** Fences follow all earlier transactions in one stream, and the slot has one reader.

**Open.** Skipping a large transaction at the origin cannot be enough, because the server decodes serially too. On a busy machine, version 15 finished
sending an INSERT of 2 million rows to `pg_recvlogical` 12 s after its commit, and no fence overtakes that. A planned restart of the leader of an idle
database took 0.5 to 0.7 s and refused nothing in 4 runs. It refuses if the server must decode again from a large open transaction; a follower would need its
own slot and stream, which multiplies the database's decoding load. The reads are refused, never wrong.

**Tests.** Expected to fail: `PostgresCopyIT.largeTransactionRefusesNoOtherTable` and `PostgresHandoverIT.restartRefusesNoReadIfANewStreamStartsSlowly`.
