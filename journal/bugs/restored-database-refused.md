# A restored database was refused for hours

**Found by** a model that tested the PostgreSQL connector and wrote none of it.

**How it showed.** After a restore that lost 100 MB of WAL, every read was 503.

**Cause.** The stream started beyond the WAL's end, and waited.

**Fix.** A WAL that ends before the stored transaction causes a snapshot.

**Tests.** `PostgresRecoveryIT.restoreWhoseWalEndsBeforeTheStoredTransactionCausesASnapshot`.

**Cost.** One snapshot after such a restore.
