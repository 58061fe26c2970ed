# Markers of misplaced rows stayed, or were missing

**Found by** the project's journal, and two models that tested the connector and wrote none of it.

**How it showed.** A key stayed at 503 after a TRUNCATE, copy or snapshot had removed its misplaced row. A row that was inserted elsewhere and then
deleted at its own shard was 404.

**Cause.** Markers followed only the reported inserts and deletes, and a copy deleted them.

**Fix.** A shard looks up its markers every 3 s, and its deleted keys at once, in the databases that have reported rows. A copy keeps markers.

A shard that can own none of a table's keys does not follow the table, so a row there was 404. It now scans such a table every 3 s or more,
if its role may read it.

**Tests.** `PostgresShardsIT.refusalEndsWhenTheMisplacedRowIsRemovedWithoutAMessage`, `PostgresShardsIT.rowThatMovesToAnotherDatabaseIsRefused`,
`PostgresRowsIT.rowOfAPinnedTableInAnotherDatabaseIsRefused`.

**Cost.** With several shards, each session scans its stored rows once in the background.
