# Another shard accepted a dependency on a lost version

**Found by** a model that tested the core and wrote none of it.

**Symptom.** After a rollback that no node witnessed, a balance that depended on the lost price was written, and shown beside the old price. A later version of the same shard in `Candor-After` also hid the lost one.

**Cause.** An origin knew only its own chain, and the field was reduced to one version per shard before the check.

**Fix.** Origins fetch each other's chains at their start and at each new epoch. Every listed version is checked.

**Test.** `LostDependencyTest`, `OriginNodeTest.anotherShardRefusesADependencyOnALostVersion`

**Cost.** Two messages for each pair of shards and epoch.

A shard that has not restarted or cannot be reached has told nobody of its loss. Waiting for it would make it a coordinator, so such a write is accepted, like one that preceded the loss.
