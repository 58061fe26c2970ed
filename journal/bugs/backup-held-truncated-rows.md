# A backup held truncated rows

**Found by** a model that tested the operator's tools and wrote none of them.

**How it showed.** An edge answered 404 after the TRUNCATE of 400,000 rows, and a later backup had at least 260,541 of their values.

**Cause.** A large TRUNCATE only marks the records as absent, and a sweep deletes them later. A backup copied all records. It likewise had the rows that PostgreSQL had deleted while their table was withheld, and the sort columns of both in the indexes of collections.

| Option | Outcome |
| --- | --- |
| Refuse or delay the backup | Not built. A table can be withheld for days, and regular TRUNCATEs would prevent every backup. |
| Run the sweep's commits on the copy | Not built. They would change the versions of absent keys at a tick that the shard never had. |
| Delete the records that no read can return from the copy (chosen) | No read changes, and no version. |

**Fix.** `HiddenRecords` deletes truncated and withheld rows, frees their key IDs, and empties their indexes and the removed ones. The checkpoint lists no such table as complete, so a restored shard copies it before it serves it, as it did before.

**Tests.** `CollectionModelTest.backupHasNoHiddenRowAndStaysConsistent`, `SingleCopyStoreTest.backupOmitsTruncatedRows`.

**Cost.** A backup scans those tables once more. After its restore, the copy writes all rows of a withheld table instead of those that differ.

## Independent test

A model that wrote none of the fix took backups from two of three replicas just after the TRUNCATE of 200,000 private rows with 2,000 collections. It found no former value in either. After each restore on three replicas, the rows and collections that it compared equaled the database, and new rows and updates arrived.
