# An opened route served the rows of another database

**Found by** reading, and shown on real processes by a model that tested [the labels of private rows](opened-route-served-the-former-table.md) and wrote none of them.

**How it showed.** One rollout named another database with a table of the same name, and made its route public. A reloaded edge gave 262 anonymous reads the former private row, until the origin had restarted.
With the same database name on another system, 207 reads leaked, also at the reloaded origin, unless the former system had been made read-only first.

**Cause.** A `RowSource` identified a table by its name alone.

**Fix.** It also has hashes of the shard, its database's name, and the system that the stream is from. A file lists that table only if it has the same database name, and names no other system. An origin applies a file's routes to its labels by the same rule. Both rollouts now get `row_withheld` until the new rows are served.
Hosts are not compared, because they change in failovers, and only origins are reloaded then.

**Tests.** `BodyPolicyTest.tableOfAnotherDatabaseOpensNoRow` and `tableOfAnotherSystemOpensNoRow`, `PrivateTablesTest.reloadWithAnotherSystemOpensOnlyItsRows`.

**Cost.** A label has 4 more bytes. An edge whose file has another database name, or an outdated entry in `system_identifiers`, is treated like one without `postgres.tables`: it refuses public collections of that shard's private rows.

**An edge whose file omits the `system_identifiers` of a move** cannot tell that from a failover by itself. It now [takes the origins' entries](missed-reload-left-a-route-open.md).

**Independent test.** A model that wrote none of the fix ran two shards with different databases, and two edges, one without `postgres` settings. Private rows were served after a leader's kill, a move to another system that only the origins were told of, and the removal of its entry. The route then opened. An edge that omits `system_identifiers` did serve the former private row anonymously, while one with the entry refused it.
