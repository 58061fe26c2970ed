# The repeat of a saved batch got 504 after a second placement change

**Found by** a model that attacked the storage fixes and wrote none of them.

**How it showed.** A batch with a moved key was saved after one placement change. After a second, unrelated one, its repeat got 504 `partial_batch`. Nothing was lost or written twice.

**Cause.** The key's former shard then counted its own part of the batch as a write from before the change, and its answer "other content" was final.

**Fix.** After that answer, the shard looks for the idempotency key in its own log, and lets that log answer if it is there.

**Test.** `StoredSettingsTest.savedBatchIsRepeatedAfterASecondPlacementChange`.

**Cost.** Up to two scans of the idempotency log for each such answer.
