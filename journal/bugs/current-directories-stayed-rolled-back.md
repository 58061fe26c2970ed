# The current directories stayed `rolled_back` after a start on old ones

**Found by** a model that tested disk replacements and wrote none of that code.

**How it showed.** All hosts rebooted on old volumes, which an edge revealed. Back on their current directories, the replicas elected no leader until `accept-loss`, although nothing was lost.

**Cause.** The old group had committed epochs in higher terms, and the hosts remembered those entries as synced.

**Fix.** A leader that finds a rollback says so in its probes, and its followers fail `/readyz`. Until a leader serves, each replica then discards its memory at its next start, as a reboot does, unless it has taken a client's write since that memory began. A flag in the log entry marks those. Writes from before a further reboot show in the epoch chain, after the witness's tick, and the leader's probes name them.

The first fix asked only whether a replica had served since its process started. Another model showed that a restart then discarded the memory of acknowledged writes, and that a late witness defeated the remedy.

**Test.** `ReplicaRollbackTest.currentDirectoriesServeAgainAfterARebootOnTheCopies` and `LateWitnessTest.hostsRememberTheCopiesOnlyIfThoseTookAWrite`.

**Cost.** Such a start needs all other replicas. The version of the replication protocol rose.
