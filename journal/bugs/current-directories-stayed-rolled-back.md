# The current directories stayed `rolled_back` after a start on old ones

**Found by** a model that tested disk replacements and wrote none of that code.

**How it showed.** All hosts rebooted on old volumes, which an edge revealed. Back on their current directories, the replicas elected no leader until `accept-loss`, although nothing was lost.

**Cause.** The old group had committed epochs in higher terms, and the hosts remembered those entries as synced.

**Fix.** A leader that finds a rollback before any replica has served says so in its probes. Until a leader serves, each replica then discards its memory at its next start, as a reboot does, and fails `/readyz`, which its followers had passed.

**Test.** `ReplicaRollbackTest.currentDirectoriesServeAgainAfterARebootOnTheCopies`.

**Cost.** Such a start needs all other replicas. The version of the replication protocol rose.
