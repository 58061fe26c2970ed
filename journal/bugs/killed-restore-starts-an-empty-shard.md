# A killed restore started as an empty shard

**Found by** a model that read the store's code, and reproduced by another.

**How it showed.** `candor store restore` was killed before it had written the identity file. An origin on that directory deleted the extracted files and served an empty shard, if no other node knew better.

**Cause.** The start took the staging directory for a leftover, and the missing store for a new shard.

**Fix.** An origin exits if the staging directory exists and no store does, and names the remedy.

**Test.** `TemporaryFilesTest.interruptedRestoreIsNoEmptyShard`.

**Cost.** None.
