# An attachment without event triggers tore its transaction

**Found by** a model that ran the manual's assumptions on real processes and wrote none of the code.

**How it showed.** With `event_triggers = off`, each ATTACH of a loaded partition showed the transaction's other row without the partition's, for about 35 ms.

**Cause.** The origin saw the partition at once, but waited for its message until the next fence, and stored transactions meanwhile.

**Fix.** At the end of each application transaction, a table is withheld in the same write if a message is missing for an attached partition that has blocks, or for a relation whose catalog row that transaction wrote.
Storing all transactions up to the fence in one write was not built: that write would span instants, and so break commit order.

**Still open.** A partition that is attached and removed before the origin reads the catalog, and never written, leaves the same stream and the same definition as two transactions without DDL beside an ANALYZE.
A rewrite in a savepoint, or in an earlier transaction without mapped rows, is still noticed only at the fence.

**Tests.** `PostgresUnreportedChangesIT.transactionNeverAppearsWithoutDdlThatBypassedTheEventTriggers`, and for the remainder `loadedPartitionThatIsAttachedAndDropped...`.

**Cost.** An empty partition that is attached and written before the origin has streamed an earlier transaction causes a copy. Reading its size takes a share lock, with a timeout of 5 ms.
