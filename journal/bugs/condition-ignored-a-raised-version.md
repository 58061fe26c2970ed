# A condition compared another version than reads served

**Found by** two models that tested the store and the clients, and wrote neither.

**How it showed.** A route became a collection and then an ordinary route again. Reads served its stored values under a raised version. `If-Match` with that tag got 412 for ever, and the superseded tag deleted the value.

**Cause.** `VersionReader` raised a version to the tick of the key's rule. `RecordWriter.findVersion` had its own copy of that computation, without the rule. The same copy served batches, and the keys of a removed table.

**Fix.** `KeyVisibility` gives a key's existence and version to reads, conditions and backups.

Five other checks took a truncated record for a live one.

| Check | Outcome |
| --- | --- |
| A value under a collection's key, for reads and for a DELETE | Fixed. A rule for the collection's own keys now also invalidates it, since such a value can count again. |
| A key that new placement rules would move | Fixed. It refused the rollout until the sweep had ended. |
| The marker of a misplaced row | Fixed. A snapshot kept a truncated marker. |
| A key from an HTTP write under a new template | Refuted. It skips the stored templates, and only those have truncations. |

A copy still reads raw records, because its release makes every remaining one count.

**Tests.** `SequencerTest.conditionsCompareTheVersionThatARemovedCollectionHasRaised`, `CollectionModelTest.truncatedRecordHidesNoCollectionUntilItCountsAgain`, `TruncatedRecordsTest`.

**Cost.** A condition matches its key against the shard's rules, one for each table.
