# A removed table's markers stay on a shard that did not follow it

**Found by** a model that tested the PostgreSQL connector and wrote none of it.

**How it showed.** With `shards: [0]`, a misplaced key of shard 1 stayed at 503 after the table left `tables`.

**Cause.** A checkpoint listed only the templates that its shard follows.

**Fix.** It lists the others too, and a leader deletes the markers of a removed one before it accepts HTTP writes. `tables` may now be `[]`, so the last
table can be removed. A marker that an earlier release left behind goes with an HTTP DELETE.

**Tests.** `PostgresStoreIT.removedTableLeavesNoMarkerOnAnotherShard` and `lastTableCanBeRemoved`.

**Cost.** One scan of the template's prefix.
