# One batch of collection members ended each leader

**Found by** a model that tested the origin's store and wrote none of it.

**How it showed.** 980,000 lines, one for each of as many carts, ended a leader with 1 GiB. The writer's repeat ended its successor.

**Cause.** `BatchBudget` counted 80 B a line. A member also rewrites a leaf of its collection, and the commit kept each collection's tree.

**Fix.** A member counts 1 KiB more, as a row does toward `transaction_buffer`, so that batch gets 413 before any part is written. A commit [holds one tree at a time](limited-collections-exhaust-the-heap.md).

**Rejected.** Charging the nodes that the commit really loads would refuse one shard's part after the others were written.

**Tests.** `BatchBudgetTest.membersOfCollectionsCountWithTheirIndex`.

**Cost.** With 1 GiB, a batch may have 115,000 members. Larger ones into a few small collections worked before, and must now be split.
