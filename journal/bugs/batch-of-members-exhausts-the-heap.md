# One batch of collection members ended each leader

**Found by** a model that tested the origin's store and wrote none of it.

**How it showed.** 980,000 lines, one for each of as many carts, ended a leader with 1 GiB. The writer's repeat ended its successor.

**Cause.** `BatchBudget` counted 80 B a line. A member also rewrites a leaf of its collection, and the commit kept each collection's tree.

**Fix.** A member counts 1 KiB more, as a row does toward `transaction_buffer`, so that batch gets 413 before any part is written. A commit [holds one tree at a time](limited-collections-exhaust-the-heap.md).

**What failed.** A flat 1 KiB let 15,000 members with keys of 970 bytes end a 256 MiB leader: a node holds two or three such entries, and a change rewrites a leaf and the root. `MemberTree.estimateChangeBytes` now grows with the entry, also for rows. The largest admitted batches then passed on three replicas: 4,463 such lines with 256 MiB, and 218,333 short ones with 2 GiB, in 3.4 s and without a refused read.
Rows that are members of a route's collection were not weighed at all, and now are.

**Rejected.** Charging the nodes that the commit really loads would refuse one shard's part after the others were written.

**Tests.** In `BatchBudgetTest`, `membersOfCollectionsCountWithTheirIndex` and `batchOfFewMembersIsTooLargeOnlyIfTheirKeysAreLong`. In `PostgresCostIT`, `deleteOfMembersWithLongSortKeysCountsTheirNodes` and `membersOfARoutesCollectionCountWithTheirIndex`.

**Cost.** With 1 GiB, a batch may have 115,000 members. Larger ones into a few small collections worked before, and must now be split.

**Later.** A batch is one commit, and rows from PostgreSQL wait behind it, and their fences with them. 900,000 plain lines took 2.1 s, and refused such a shard for 0.9 s. Such a batch [now gets 413](long-batch-delayed-the-fences.md).

**Independent test.** A model that wrote none of the fix read it and its tests, and found no defect. It sent no batch of its own.
