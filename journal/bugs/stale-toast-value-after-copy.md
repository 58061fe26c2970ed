# A migration of a busy table left wrong bodies

**Found by** a model that tested the PostgreSQL connector and wrote none of it.

**How it showed.** After about one migration in five, rows had an old TOAST value, or one column twice.

**Cause.** The stream's writer preferred its own completed writes to the store, which the copy's writer had changed since. It also took two deletes of
one key for the same change.

**Fix.** Completed writes are dropped before each lookup, and a pending change belongs to its write.

**Tests.** `ShardWriterTest`.

**Cost.** The upgrade takes one snapshot, which corrects the bodies that were stored wrongly.
