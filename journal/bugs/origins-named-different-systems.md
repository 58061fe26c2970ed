# Origins that named different systems opened a private row

**Found by** a model that tested [the exchange of routes](missed-reload-left-a-route-open.md) and wrote none of it.

**How it showed.** One rollout moved a shard to another PostgreSQL system and made its table's route public. Two followers and an edge without `system_identifiers` had the new file, and the leader's still named the former system. The edge gave the former private row to anonymous readers.

**Cause.** The edge accepted a row of any system that some origin named. One origin of three is no quorum for its private route.

**Fix.** While the origins name several systems for a shard, a file that names none lists no table of it. The same rollout now gets `row_withheld`.

**Test.** `BodyPolicyTest.tableOfAnUnnamedSystemOpensNoRowWhileOriginsNameDifferentSystems` failed before.

**Cost.** Until the origins agree, such an edge also refuses that shard's public collections of private rows.
