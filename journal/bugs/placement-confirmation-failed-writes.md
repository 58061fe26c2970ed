# The confirmation of a placement failed writes of other keys

**Found by** a model that read the rollout; another reproduced it.

**How it showed.** When the last shard had the new rules, 29 of 7,347 writes of unmoved keys got 503 or 504. None was lost, and no refused one took effect.

**Cause.** The leader ended its epoch at once to store the confirmation.

**Fix.** It drains values and writes as a handover does, and holds new requests until the next epoch serves.

**Test.** `StoredSettingsTest.confirmationOfAPlacementFailsNoWriteOfAnotherKey`.

**Cost.** Those requests wait for two commits.
