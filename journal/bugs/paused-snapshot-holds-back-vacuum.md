# The snapshot of a paused origin stayed open

**Found by** a model that read the PostgreSQL connector for faults and wrote none of it.

**How it showed.** An origin that was paused during a snapshot left its transaction open without end, which holds back VACUUM and blocks `CREATE INDEX CONCURRENTLY`.

**Cause.** The timeout was set inside each table's savepoint, and ended with it. The transaction that exported the snapshot had none.

**Fix.** Every connection has `idle_in_transaction_session_timeout`. The exporting transaction ends at the import, and a heartbeat keeps the importing one open while the origin scans its store.
A model that tested this fix found that the heartbeat ended if it met a failed transaction, as after a lock timeout.

**Test.** `PostgresSnapshotIT.snapshotOfAPausedOriginIsReleased`, `TransactionHeartbeatTest`.

**Cost.** A snapshot starts again after a pause of over 30 s.
