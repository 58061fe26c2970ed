# Collections with a limit exhausted the heap

**Found by** a model that tested the PostgreSQL connector and wrote none of it. Another one found it in the indexing of a new collection.

**How it showed.** One UPDATE of a row in each of 1,250 collections with `limit: 1000` ended a 256 MiB origin at every start, and refused the shard for 2.3 s with 2 GiB. Adding such a collection over 500,000 stored rows ended it too.

**Cause.** To tell whether a change is within the limit, each `CollectionUpdate` read the first `limit` entries, and the commit kept all of those nodes until its end.

**Fix.** `ShownRange` is stored beside the tree, and a commit moves its end by the entries that entered or left. An update only lists its changes, and opens its tree when it is saved, so a commit holds one tree at a time. A tree evicts its unchanged nodes.
The range carries the collection's version. A leader of 0.10.0 leaves the range as it is, but raises the version whenever a shown entry changes, so an outdated range is recognized and the format stays.

**Rejected.** Freeing the nodes alone leaves the reads: 13,000 rows under a limit of 10,000 would take millions. Counts in the inner nodes need a new format, and rewrite the whole path at each change. Raising the version once a meter is spent breaks "a change beyond them keeps the version".

**Tests.** In `CollectionModelTest`: `changeReadsOnePathOfItsTreeWhateverTheLimit`, `versionChangesExactlyWithTheShownRows` and `rangeOfAnEarlierVersionIsNotTrusted`.

**Cost.** One more record for each new version of a limited collection that has outgrown one node. The first change of a collection that 0.10.0 stored reads its shown entries once more, without keeping them.

**Independent test.** A model that wrote none of the fix compared 18 collections, with limits from 1 to 5,000, with SQL after each round of changes around their limits. Three replicas went from 0.10.0 to this version, back, and forward again, and each version led twice. No body differed, and no version had two bodies.
