# An attachment without event triggers tore its transaction

**Found by** a model that ran the manual's assumptions on real processes and wrote none of the code.

**How it showed.** With `event_triggers = off`, each ATTACH of a loaded partition showed the transaction's other row without the partition's, for about 35 ms.

**Cause.** The origin saw the partition at once, but waited for its message until the next fence, and stored transactions meanwhile.

**Fix.** At the end of each application transaction, a table is withheld in the same write if a message is missing for a relation that this transaction attached or rewrote.
The first version also did so for any attached partition with blocks, to cover later transactions. That copied a table whose empty partition was attached and then written, and was removed.
Storing all transactions up to the fence in one write was not built: that write would span instants, and so break commit order.

**Still open.** A partition that is attached and removed before the origin reads the catalog, and never written, leaves the same stream and the same definition as two transactions without DDL beside an ANALYZE.
With a removal after 12 ms, 6 of 81 attachments still tore, against 74 of 76 before; after 500 ms none did.
DDL in a savepoint, or in an earlier transaction without mapped rows, is still noticed only at the fence. Untried: reading the stream ahead to that fence before storing a transaction.

**Tests.** `PostgresUnreportedChangesIT.transactionNeverAppearsWithoutDdlThatBypassedTheEventTriggers`, and for the remainder `loadedPartitionThatIsAttachedAndDropped...`.

**Cost.** None.

**Later.** [Reading ahead](transient-partition-without-a-message.md) narrowed the remainder.
