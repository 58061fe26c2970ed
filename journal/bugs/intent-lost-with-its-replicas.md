# Restarted replicas forgot the unsafe request of a dead edge

The model that added [intents](edge-dies-before-its-purge.md) recorded this for a stop of all replicas. A model that tested pages and wrote none of the code showed that a restart of the preferred leader alone sufficed.

**Symptom.** An edge died during a POST, and its path's origin restarted within the response timeout. The application committed later, and the old page stayed until it expired.

**Cause.** Intents were in memory, and a leader copied one to the other replicas only when its edge sent it.

**Fix.** An intent is a record of the shard's store, written in the commit that confirms it and deleted at its end. Each leader loads them, and begins their timeouts again, because it cannot know how long the shard was down. The copies in memory are gone.

**Test.** `PurgeServiceTest` and `PurgeLossIT.pageIsPurgedAlthoughTheEdgeOfItsPostAndAllReplicasAreKilled`.
A model later ran this on real processes with PostgreSQL shards, also under writes and with the database down, and with three full disks, with and without a restart. No old page was served.
A single copy with a full disk [kept its lease](full-disk-keeps-a-purged-page.md).

**Cost.** One more write at the origin for each unsafe request, for which no client waits. The store has a new table, which earlier versions ignore.

**Open.** A model that tested this fix showed a further cost. An old disk that holds an intent purges its path as soon as it serves. Those are writes, so a node that saw them refuses the current directory until `accept-loss`, as after any client's write or POST there.
The old disk cannot tell itself from a current one, which must purge. Leaving those purges out of the write count was rejected: a rollback could then lose, undetected, a version that readers have seen.
`PurgeServiceTest.currentDiskServesAfterAnOldOneWithAnIntent` is expected to fail.
