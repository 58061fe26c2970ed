# Another shard's origin ended a snapshot that blocked DDL

**Found by** a model that tested [the scans for a stopped origin](misplaced-row-absent-during-an-outage.md) and wrote none of them.

**How it showed.** With two shards, the application locked a table of 400,000 rows twice a second during a snapshot. The snapshot restarted repeatedly with an I/O error, and the whole shard was refused for 20 s. With one shard, it skipped that table, and the others were served after 5 s.

**Cause.** A snapshot writes no fences, so `OriginMonitor` took its origin for stopped. It then terminated each connection that blocked DDL and had the name of a copy, which its own scans shared with the snapshot. The snapshot's watchdog only cancels a statement, but polls less often.

**Fix.** Scans of keys have their own `application_name`, and the monitor ends only those. In the reproduction, the first snapshot now completes.

**Tests.** `PostgresMisplacedRowsIT.otherShardDoesNotEndASnapshotThatBlocksDdl` failed before. `scanForAStoppedOriginEndsWhenItBlocksDdl` covers the other side.

**Cost.** An origin of 0.11.0 does not end a blocking scan of a newer origin or of a newer `candor postgres check`.
