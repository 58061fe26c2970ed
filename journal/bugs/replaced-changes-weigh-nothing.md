# Repeated changes of a key, or a TRUNCATE of many tables, refused the shard

**Found by** a model that tested the fixes for the cost of statements, and wrote none of them.

**How it showed.** Each of these transactions refused another table. The times are from three overloaded cores.

| Transaction | Refused before | In 0.10.0 | Now |
| --- | --- | --- | --- |
| 5,000 updates of a small column of one 900 kB row | 8.3 s | 9.5 s | none |
| An INSERT of 2,400 members of three collections, then an UPDATE to sort keys of 960 bytes | 1.4 s | not run | none |
| A TRUNCATE of 100 tables, each with 130 rows and a collection | 3.5 and 4.2 s | 1.6 and 3.5 s | none |

**Cause.** `TransactionBuffer` kept only the sum of its changes' weights. A change that replaced another added the difference of their sizes, so neither its conversion nor its new sort key counted. To remove a truncated table's changes, it weighed all the others again, and each weighing reads the store.

**Fix.** `WeighedChanges` keeps each change's weight. A replacement is weighed in full, and 1/8 of the replaced change's bytes still counts. `PartWriter` uses the same class, so it no longer counts a replaced change in full.

**Tests.** In `PostgresCostIT`, `repeatedUpdatesOfOneToastRowCountTheirBodies` and `updateOfInsertedMembersCountsTheirNewSortKeys` failed before the fix. `WeighedChangesTest` guards the TRUNCATE's number of weighings; it tests the new class, so it never ran against the old code.

**Cost.** One more read of the store for each repeated change of a member. The first two transactions are now large, and refuse their own table for about 4 s and 1 s. So is one that replaces more than eight times `transaction_buffer`: by default, about 500,000 updates of one small row.

**Independent test.** A model that wrote none of the fix reran the three transactions. The first two refused no other table. The TRUNCATE still did in two of three runs on shared cores, for 0.7 and 0.8 s, and not in one run without collections. So that case is narrowed, not ended.
