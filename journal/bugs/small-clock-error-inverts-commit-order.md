# A clock error of 1 ms inverted commit order

**Found by** a model that ran the manual's assumptions on real processes and wrote none of the code.

**How it showed.** With databases 1 ms apart and commits of 0.3 ms, about 1 snapshot in 1,000 showed the new balance beside the old price.

**Cause.** An offset under 2 ms cannot be measured, and counted as 0. A cut at a 25 ms boundary could then fall between two commits whose timestamps were inverted.

**Fix.** Each span of a delta names, by 16-bit hashes, the keys and collections that changed in the first and the last 2 ms of its instant. If one shard changed a key of a snapshot just before the cut, the snapshot waits for the others' next instant.
If one of them changed a key just after the cut, it takes the next boundary. This is decided before any fill, so it costs no round trip.

| Option | Why it lost |
| --- | --- |
| Stamps, or a margin of a whole instant | Measured: both refuse every snapshot of two rows that each change 100 times a second |
| Further ticks 2 ms before and after each boundary | By argument: three commits of the store for each instant, which a slow disk merges again; and an edge knows no ID of a key that it has not cached |
| A flag for the whole shard | By argument: a shard with 1,000 commits a second nearly always has one in the margin |

**What cannot be told apart.** Two shards change keys of a snapshot within 2 ms of each boundary, as one writer does that alternates between them without a pause. In one execution the clocks agree; in the other they are 2 ms apart and the commits have the opposite order. All nodes see the same timestamps.
No cut is provable, so a refusal would last as long as the writes. After 8 such boundaries in a row, a snapshot therefore trusts the clocks, as all did before. A write of over 32 keys counts as changing every key. A relay of 0.10.0 that merges rows drops the hashes.

**Tests.** `CommitOrderTest.unmeasuredSkewOfSynchronizedClocksInvertsNothing`, `CommitCutTest.boundaryBetweenCloseCommitsOfTheKeysIsSkipped`, `CommitTimesTest.codecAndMergeKeepTheKeysOfTheMargins` and `CollectionModelTest.marginNames...`.
The remainder is `CommitCutTest.keysThatChangeAtEveryBoundaryAreNotCutBetweenCloseCommits`.

**Cost.** A delta with such commits grows by 5 bytes, and 2 for each key. Simulated, with 1,000 commits a second on 12 keys in three regions, a snapshot's p50 rose from 90 to 111 ms and its p99 from 141 to 288 ms, without a refusal.

## Independent test

A model that wrote none of the fix ran two PostgreSQL 16.14 servers 1.8 ms apart, with commits of 0.6 ms. It read snapshots of two collections, a watch of two rows, and a watch of a collection and a row.
0.10.0 inverted 36 of 10,784 snapshots and 19 of 2,080 events. The fix inverted none of 16,680 and 3,102, and refused no snapshot. Pages were not run.
