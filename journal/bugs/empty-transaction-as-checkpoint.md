# A reconnect after a large transaction of an unmapped table took a snapshot

**Found by** a model that tested the PostgreSQL connector and wrote none of it.

**How it showed.** On version 18, the shard stayed refused while the needless snapshot waited for an open transaction.

**Cause.** The transaction arrived empty, because the server streamed it in blocks, and became the stored position. A resumed stream omits it, which
looked like a lost position.

**Fix.** Only a transaction with a change or a logical message becomes the position.

**Test.** `PostgresHandoverIT.reconnectAfterLargeTransactionsOfAnUnmappedTableNeedsNoSnapshot`.

**Cost.** None.
