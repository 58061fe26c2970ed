# An opened route served the former definition of a collection

**Symptom.** One rollout made `/books/{symbol}` public and dropped the column `account` from it, and made `/carts/{user}` public and an ordinary key. An edge with the new settings showed an anonymous reader the accounts and the cart's members, until the origins had committed the change.
A SIGHUP of every node did not end it, because a reload replaces the routes but not the tables. `CollectionAccessIT` showed both bodies on real processes.

**Cause.** Each node checked the access rule against its own settings, but a body is built from the shard's committed definition.

| Option | Outcome |
| --- | --- |
| Ask for two rollouts | The state before. A warning is no fix. |
| A digest of the definition, which must equal the node's own | Not built. Edges do not know the column types in a definition. Every change, even a safe one, would be refused at each edge until its reload. |
| Send the catalog to edges in the stream | Not built. A new message, and each cached body would still need its catalog's version. |
| The body carries its definition, and the serving node applies the access rule to that (chosen) | No new message or store format: the definition is a parameter of the content type, which clients do not receive. |

**Fix.** `BodyPolicy` permits a body if the node's routes let its readers read its members, or if the settings file of those routes lists the collection with at least these columns and rows.
It covers GETs, snapshots and watches at edges, and GETs at origins. A read uses the policy of the routes that authorized it.

**Cost.** A hit pays one prefix comparison; a collection also one map lookup. A fill of a collection is about 100 bytes longer. An edge without `postgres.tables` now refuses a collection of private rows that lists its own `columns`, since nothing tells it which columns its route was meant for.
260 lines added and 33 removed, without tests.

**Not covered.** An edge of 0.8.0 makes no such check, and passes the parameter on to its clients. The `columns` of a table have [their own check](opened-route-served-the-former-columns.md).
