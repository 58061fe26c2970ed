# An edge took its cluster ID from a lone foreign replica

**Found by** a model that tested cluster identities and wrote none of that code.

**Symptom.** The edge then contradicted the true replicas, and passed the foreign ID on to the replica that had been emptied as the remedy. The shard stayed down.

**Cause.** An edge took the ID of the first origin that answered.

**Fix.** A replica whose shard has no leader says so in its handshake, and an edge takes no ID from it.

**Test.** `ForeignDataTest.edgeIgnoresALoneForeignReplica`

**Cost.** An edge that starts before any leader learns the ID with a later probe, within 8 s of the election.

**Replaced.** [Explicit bootstrap](../identity.md#explicit-bootstrap) deleted this mechanism: an edge takes its ID from its settings.
