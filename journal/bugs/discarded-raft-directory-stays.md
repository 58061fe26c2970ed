# A crash could leave a discarded Raft directory for good

**Found by** a model that read the store's code.

**How it showed.** In a unit test only: `raft.tmp`, whose snapshot holds values that may be deleted later, survived a start.

**Cause.** `UnusedRaftLog` renames the directory and then deletes it. After a crash in between, no later start looked for the new name.

**Fix.** Every start deletes it with the other temporary copies.

**Test.** `TemporaryFilesTest.copiesBesideACompleteStoreAreDeleted`.

**Cost.** None.
