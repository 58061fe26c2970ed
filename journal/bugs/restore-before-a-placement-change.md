# After a restore, two shards owned one key

**Found by** a model that tested the operator's tools and wrote none of them.

**Symptom.** A backup from before a placement change was started with its own rules. It acknowledged a write to a moved key, and edges went on serving the other shard's value.

**Cause.** A shard asked the others only while its store listed earlier rules. A restored store has forgotten the change that it confirmed.

**Fix.** Two shards that store a common set of rules own no common key. A leader asks each origin whose handshake names other rules (`PlacementAgreement`). After a cold start it serves only once they have confirmed a common set, and it stops whenever a serving shard has none.

**Test.** `StoredSettingsTest.storeFromBeforeAPlacementChangeServesOnlyOnceEveryShardHasItsRules`

**Cost.** Such a shard refuses all of its keys, not only the moved ones. A cold start during a rollout waits for the leaders of the shards that differ.

Requiring an answer from every shard at each start would make each one a coordinator. As with lost writes, two shards that cannot reach each other therefore do not notice until they can.

A shard that was emptied during a rollout had the same symptom, and the same check stops it.
