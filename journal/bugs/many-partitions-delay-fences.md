# Thousands of partitions delayed every fence

**Found by** a model that read the PostgreSQL connector while it fixed other bugs.

**How it showed.** With 3,000 partitions, each query of the catalog took up to 450 ms, and a reconnect refused the shard. With 6,000 it was never served.

**Cause.** For each row of a catalog, the generic plan converted and searched the whole array of relations.

**Fix.** The query joins with the array. With 3,000 partitions it took at most 100 ms on a busy machine, and a reconnect refused nothing.

**Test.** `PostgresManyPartitionsIT`.

**Cost.** None. The query still grows with the number of partitions, but [now runs only after DDL](many-tables-refuse-the-shard.md).
