# A DELETE of wide members refused the shard

**Found by** a model that tested the PostgreSQL connector and wrote none of it.

**How it showed.** A DELETE of 12,000 rows of 150 kB, in a table with a collection, refused another table for 0.8 to 2.4 s.

**Cause.** The commit parses a member's former body for each index, but a delete was weighed without it.

**Fix.** `ChangeWeigher` reads the stored record, and counts 1/8 of its body for each index. That also covers a TRUNCATE, the parts of a sweep or a copy, and an UPDATE that shrinks rows.

**Tests.** `PostgresCostIT.deleteOfWideMembersCountsTheirBodies`.

**Cost.** One more read of the store for each changed member, and two if its transaction is streamed; with an `order_by`, both bodies are also parsed once more. That DELETE is now a large transaction, and refuses its own table for 2.6 s.

**Independent test.** A model that wrote none of the fix found that only a key's first change was weighed for its indexes, and that a TRUNCATE repeated the new reads for each table. [Both are fixed](replaced-changes-weigh-nothing.md).
