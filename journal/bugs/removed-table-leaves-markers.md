# A removed table's markers stay on a shard that did not follow it

**Found by** a model that tested the PostgreSQL connector and wrote none of it.

**How it showed.** With `shards: [0]`, a misplaced key of shard 1 stayed at 503 after the table left `tables`.

**Cause.** A checkpoint lists only the templates that its shard follows.

**Open.** Not attempted. The checkpoint would have to list the templates of its markers too.

**Tests.** Expected to fail: `PostgresStoreIT.removedTableLeavesNoMarkerOnAnotherShard`.
