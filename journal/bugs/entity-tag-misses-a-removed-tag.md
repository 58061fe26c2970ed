# An unstored page got 304 after the purge of a tag that it had lost

Found by a model that tested pages and wrote none of the code.

**Symptom.** A private list had one tag per item. An item was deleted and its tag purged. The application's `ETag` stayed the same, and the edge answered 304 for the old list.

**Cause.** Without the body's hash, the edge's tag [changes only with the versions](entity-tag-misses-purges.md) of the new render's tags and inputs, which no longer included the purged one.

**Fix.** The tag also has a hash of the names of the page's inputs and tags.

**Test.** `PageInvalidationIT.purgeChangesTheEntityTagOfAnUnstoredPageThatLosesThePurgedTag`.

**Cost.** Entity tags of unstored pages change once with the upgrade.
