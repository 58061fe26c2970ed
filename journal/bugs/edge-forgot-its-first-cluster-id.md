# An edge forgot its cluster after two starts on empty directories

**Found by** a model that tested the storage fixes and wrote none of them.

**Symptom.** It refused the origins that returned to their own directories.

**Cause.** It kept only the last replaced ID.

**Fix.** It keeps all of them.

**Test.** `ClusterAdmissionTest`, deleted with the mechanism.

**Cost.** None.

**Replaced.** [Explicit bootstrap](../identity.md#explicit-bootstrap) deleted this mechanism: an edge takes its ID from its settings.
