# An old list confirmed the removal of a replica

**Symptom.** In a fault run before the feature's first release, `DELETE /shard/replicas` got 200 for an address that stayed a member. An operator would then delete a member's directory.

**Cause.** A repeated removal was answered with the list, confirmed by a leader or not. The origin that answered had been removed itself, and its last set did not show that the address had been added again.

**Fix.** The removal of an address is confirmed only by a set that lacks it, from the leader or from the removal itself. Otherwise it gets 503, and after `not_member` the command tries its next URL. An ID is never reused, so any set still confirms its removal.
`ReplicaRemovalTest` failed before. 26 lines added and 6 removed, without tests.
