# An edge kept the cluster ID of origins on empty directories

**Found by** a model that tested the operator's tools and wrote none of them.

**Symptom.** All origins started without their volumes and created an ID, which the edge adopted. Back on their own directories, they answered `cluster_conflict` until it restarted.

**Cause.** An edge followed a newly created ID, but never returned.

**Fix.** It returns to the replaced ID once a majority of the origins name that again. Origins dial back the edges that they refuse, since a refusal carries no claim. One stray directory cannot take it along.

**Test.** `ClusterAdmissionTest`, deleted with the mechanism.

**Cost.** None.

**Replaced.** [Explicit bootstrap](../identity.md#explicit-bootstrap) deleted this mechanism: an edge takes its ID from its settings.
