# An opened route served the former columns of a table

**Symptom.** One rollout removed `email` from a table's `columns` and made its route public. An edge with the new settings showed the addresses to anonymous readers until the origins had restarted and copied the table, in rows and in their collections.
It was found by reading. `CollectionAccessIT` then showed both bodies on real processes.

**Cause.** A node checks access against its own settings, but a row was built from those of its shard's leader. The opposite rollout, which adds a column and closes the route, had the same window.

| Option | Outcome |
| --- | --- |
| Ask for two rollouts | The state before. |
| A parameter of the content type, as [for collections](opened-route-served-the-former-collection.md) | Not built. Each stored row, fill and push would grow, and the rows of existing stores would lack it. |
| Remove the other columns at the edge | Not built. One version would have two bodies. |
| Compare the body's own column names with the node's `columns` (chosen) | No new message or store format. |

**Fix.** `ListedColumns` refuses a row with a column that the settings file of the node's routes does not list. It checks the first member of a table's collection, and each row in a collection of stored keys.

**Cost.** Nothing if no table lists `columns`. Otherwise a hit looks up its key's template, and scans a row below 1 KiB: 0.30 to 0.38 µs of CPU time for 104 bytes and 5 columns, in the last three of five rounds of a loop on a busy machine.
The result for a larger body is cached under a weak reference. An edge whose `columns` are narrower than the origins' now refuses that table. About 160 lines were added to the product, and 25 removed.

**Not covered.** A node whose settings do not list the table's `columns` has been told only to open the route, so it serves what is stored. The same holds for the rows of a table that the rollout removes or replaces, as it does for keys from HTTP writes.

**Tests.** `CollectionAccessIT`, `BodyPolicyTest`.
