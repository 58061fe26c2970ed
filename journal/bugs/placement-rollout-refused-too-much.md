# A placement rollout refused a whole shard, and redirected in a loop

**Found by** a model that tested the operator's tools and wrote none of them.

**Symptom.** Unrelated reads of a shard with 1.25 million keys were refused for 3.7 s. Writes of moving keys got endless redirects, or 421.

**Cause.** A route without a placement counted as changed once a rule followed it, so its keys were scanned. The shard that lost a key redirected it to one that still redirected it back.

**Fix.** Only prefixes that overlap a placement rule are scanned. A leader answers 503 `placement_changing` for every moving key.

**Test.** `PlacementTest.routeWithoutARuleChangesOnlyIfItCanShadowOne`, `StoredSettingsTest.shardThatLosesAKeyRefusesItUntilTheOtherHasTheRule`

**Cost.** None.
