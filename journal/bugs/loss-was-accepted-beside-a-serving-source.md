# A loss was accepted beside the serving source of a restore

**Found by** a model that tested the confirmation of restores, and wrote none of it.

**How it showed.** A cluster's only shard had moved, and its backup was restored at the first address while it still ran. The restore was `rolled_back` and recommended `accept-loss`. That succeeded, and two histories served for 0.3 s, until the edge contradicted the new one.

**Cause.** A serving source shows as ticks that rise between two reports. A rolled-back origin kept querying the other shards, but not the seeds, and an edge whose shard serves reports to no other address.

**Fix.** A restored or adopted directory also queries the seeds while it is rolled back.

**Test.** `OriginNodeTest.rolledBackRestoreLearnsFromASeedWhetherItsSourceServes`.

**Cost.** Five queries a second to each seed, in that state only.
