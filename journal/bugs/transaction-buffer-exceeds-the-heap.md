# A large `transaction_buffer` ended each leader

**Found by** a model that tested the PostgreSQL connector and wrote none of it.

**How it showed.** With `transaction_buffer: 256MiB` and heaps of 768 MiB, one transaction of 200 MB ended the leader with an `OutOfMemoryError`, and then its successor.

**Cause.** Only the default depended on the heap, which holds several copies of a write.

**Fix.** The buffer is at most 1/8 of the heap. A larger transaction is stored in parts.

**Test.** `PostgresStoreIT.transactionBufferAsLargeAsTheHeapEndsNoOrigin`.

**Cost.** A transaction between that limit and the setting refuses its tables while it is stored.
