# An opened route served the rows of another database

**Found by** reading, and shown on real processes by a model that tested [the labels of private rows](opened-route-served-the-former-table.md) and wrote none of them.

**How it showed.** One rollout named another database with a table of the same name, and made its route public. A reloaded edge gave 262 anonymous reads the former private row, until the origin had restarted.

**Cause.** A `RowSource` identified a table by its name alone.

**Fix.** Its hash also covers the shard and the name of that shard's database. The same rollout now gets `row_withheld` until the new rows are served.

**Test.** `BodyPolicyTest.tableOfAnotherDatabaseOpensNoRow`.

**Cost.** An edge whose `postgres.shards` has another database name is treated like one without `postgres.tables`: it refuses public collections of that shard's private rows.

**Open.** Another system with the same database name still counts as the same (`tableOfAnotherSystemOpensNoRow`, expected to fail). The documented move refuses the shard before any file changes, so it does not leak.
Two further fixes were considered and not built. Hosts cannot be in the hash, because they change in failovers, and only origins are reloaded then. `system_identifiers` is optional, and is removed after a move, so the label would need the system that each row was copied from.
