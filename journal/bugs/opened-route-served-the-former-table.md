# An opened route served the rows of the former table

**Found by** reading, and shown on real processes by a model that tested access and wrote none of it.

**How it showed.** One rollout replaced or removed a private table, and made its route public. An edge that was reloaded before the origins' restart gave anonymous readers the former rows, in 145 of 862 reads. So did an edge without `postgres.tables`, when the rollout [narrowed the columns](opened-route-served-the-former-columns.md).

**Cause.** Nothing told a node which table a row was from, or for whom the origin had meant it.

| Option | Outcome |
| --- | --- |
| Store the table's name in each row | Not built. An upgrade would copy every table, and a leader of 0.10.0 takes another content type for a marker. |
| Add it from the leader's settings at each read | Not built. A new leader would put its label on the former rows of a recent tick, and cached rows would keep none. |
| Refuse each row of a table that the node does not list | Not built. Edges without `postgres.tables` would refuse everything after an upgrade, and each replacement of a table would refuse reads. |
| Commit one label for each private table, and add it to reads and pushes (chosen) | A change raises the table's versions, like a copy, and rewrites no row. |

**Fix.** A `RowSource` has the key pattern, and hashes of the table's name and of the readers that the origin's file gives it. It travels in the content type of rows and collections, and clients do not receive it. A node serves such a value if its own file lists that table, or gives it the same readers.
A reload of an origin changes the readers only for the tables that the new file lists unchanged.

**Tests.** `BodyPolicyTest.privateRowNeedsItsTableOrItsAccessInTheNodesSettings`, `PrivateTablesTest`, `WithheldKeysTest`, `CollectionAccessIT`.

**Cost.** A public table has no label, and its hits pay two prefix comparisons. A private row is about 40 bytes longer in a cache, and a hit looks up its type in a map. The upgrade, and each change of a table's readers, gives its rows new versions once.
An edge without `postgres.tables` refuses a private table while its routes for it differ from the leader's. An edge of 0.10.0 passes the label on to its clients.

**Not covered.** Values from HTTP writes have no table, so a route opens whatever is stored under its keys.

## Independent test

A model that wrote none of the fix ran three replicas and two edges, one of them without `postgres.tables`, with two private tables. SQL writes, a TRUNCATE every 25 writes, reads and watches ran throughout.

| Case | Result |
| --- | --- |
| An upgrade from 0.10.0, edges first, with handovers from 0.10.0 to the new release and back | No lower version, second body, stale row or label at a client. A limited collection with another primary key was refused under each leader of 0.10.0, as the changelog says. |
| Four rollouts of other routes in random order, each with a stopped or killed leader | The same. Only the edge without tables refused rows, until its routes were the leader's. |
| A backup of 0.10.0 with these tables and three collections | Restored on three replicas, and served. |
| Another database or system with the same table name | [A leak](opened-route-served-another-database.md), now fixed. |
