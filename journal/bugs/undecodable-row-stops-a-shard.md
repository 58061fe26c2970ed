# One row that the server could not stream stopped its shard for good

**Found by** a model that tested the PostgreSQL connector and wrote none of it.

**How it showed.** After the INSERT of an 81 KB `jsonb` document whose text exceeds 1 GB, every key of the shard got 503, also once the row was deleted.

**Cause.** `pgoutput` fails at that row, and each session resumed before it. The server releases the slot before the stream reports the error, so the fence failed first and hid it.

**Fix.** A stream that ends with invalid data, no memory, an exceeded limit or an internal error is followed by a snapshot. A fence that finds the slot released leaves the stream 2 s to
report why.

**Open.** If the column is served, COPY fails on the row too, so its whole table is refused until the row is changed or deleted. No function bounds the length of a
value's text without building it.

**Tests.** `PostgresSnapshotIT.rowThatTheServerCannotStreamIsTakenFromASnapshot`; expected to fail: `rowThatTheServerCannotCopyRefusesOnlyItsKey`.

**Cost.** A snapshot for each such row, or for a passing error of those classes. A replication connection that ends without a packet is replaced 2 s later.
