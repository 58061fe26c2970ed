# Markers of misplaced rows stayed, or were missing

**Found by** the project's journal, and two models that tested the connector and wrote none of it.

**How it showed.** A key stayed at 503 after a TRUNCATE, copy or snapshot had removed its misplaced row. A row that was inserted elsewhere and then
deleted at its own shard was 404.

**Cause.** Markers followed only the reported inserts and deletes, and a copy deleted them.

**Fix.** A shard looks up its markers every 3 s, and its deleted keys at once, in the databases that have reported rows. A copy keeps markers.

**Open.** A shard that can own none of a table's keys does not follow the table, so a row there is 404. Only `postgres check` finds it. Following it
would need a publication in a database that the settings exclude.

**Tests.** `PostgresShardsIT.refusalEndsWhenTheMisplacedRowIsRemovedWithoutAMessage`, `PostgresShardsIT.rowThatMovesToAnotherDatabaseIsRefused`;
expected to fail: `PostgresRowsIT.rowOfAPinnedTableInAnotherDatabaseIsRefused`.

**Cost.** With several shards, each session scans its stored rows once in the background.
