# PostgreSQL: TRUNCATE of a large table

The problem: a TRUNCATE names no rows, and one write can delete about 100,000 within a lease. A larger table was copied, and refused until its stored rows were deleted.
With 1,000,000 rows, 245 reads of it were refused, at a poll interval of 10 ms. Now none is, in three runs.

| Option | Outcome |
| --- | --- |
| Faster deletes | Not built. It only moves the size at which a lease lapses. |
| A range delete in the store | Not built. It needs a new kind of mutation in the log and the write buffer, and the rows' key IDs must still be freed one by one. |
| A generation in each store key | Not built. It changes the format of every record. |
| A new record that hides earlier ticks | Not built. An earlier release would ignore it and serve the rows, so it needs a new format. |
| A withholding whose reason names the tick (chosen) | This release hides the records below that tick. An earlier one refuses the table, finds it missing from the checkpoint, and copies it. |

## The mechanism

1. The stream seals its earlier writes, so each earlier row has a lower tick than the truncation, and each later row has not. The rule invalidates like a withholding, and raises the versions of absent keys.
2. A hidden record is cached as an absent key, so a put of its key also invalidates the absent-key ID.
3. `TruncationSweep` names every key that was stored. The commit skips those that have been written since, so the sweep and the stream need no order.
4. The end keeps the rule's tick. It changes no version, and invalidates no row.

The rule only hides records. A withholding or release replaces it and shows them again, and a copy, which compares the table with the raw records, then makes them right. Each rare case takes that path: a leader change, a reconnect, DDL, or a large transaction of the table.
Continuing the sweep under a new leader would need the table in the checkpoint, and an earlier release would then refuse it forever.

## Collections

| Option | Outcome |
| --- | --- |
| Skip hidden members at each read | Not built. A book of 50 would scan the whole former table. |
| Replace the index by an empty one | Not built. After a leader change, a copy keeps a hidden row whose body is unchanged, and the index would lack it. |
| A second, empty index beside the first (chosen) | Reads use it, and the end drops the first. It is stored as a repeated definition, which an earlier release drops. Until then each write updates both. |

## Tests

`CollectionModelTest.truncationHidesOnlyTheRowsOfEarlierTicks` compares rows and books with a map, through a cache that follows the invalidations, at the current and the previous tick. `PostgresTruncateIT` runs under a `CommitHistory`.

| Mutation | A test that failed |
| --- | --- |
| A put of a hidden key does not invalidate the absent-key ID | The model test, 6 seeds of 6 |
| A sweep deletes keys that were written since | The same |
| A rule that replaces a truncation invalidates no row | The same |
| The end takes its own tick | The same |
| The second index counts a hidden record as its member | The model test, 4 seeds of 6 |
| The stream's lookups see hidden records | `PostgresTruncateIT.tableAndCollectionsAreServedWithTheLaterRowsWhileTheEarlierOnesAreDeleted`, in one build with the next |
| A large transaction is deferred during a sweep | `PostgresTruncateIT.largeTransactionAfterItRestoresNoEarlierRow` |

A single copy with a collection was stopped during a sweep of 99,999 rows, and its directory was started once with 0.9.0 and once with this release. Both refused the table during one copy, and then served the three sampled rows and the collection correctly.
