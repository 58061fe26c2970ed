# The store's format changed, but its number did not

**Found by** a model that tested the storage fixes and wrote none of them.

**Symptom.** The previous release opened a new store. After a second upgrade, saved versions got `lost_version`.

**Cause.** That release rewrote the epoch chain without its cold starts.

**Fix.** The format is 4, which the previous release refuses by name.

**Test.** `Format3StoreTest`, on directories and backups that the previous release wrote.

**Cost.** An upgrade cannot be reverted in place.
