# A partition's own entry in the publication hid its changes

**Found by** a model that tested the PostgreSQL connector and wrote none of it.

**How it showed.** After `ALTER PUBLICATION ... ADD TABLE partition WHERE (...)`, updated rows stayed stale, and the check passed.

**Cause.** Only the mapped table's entry was read.

**Fix.** A row filter or column list on any partition makes the table count as unpublished. The origin replaces the entries, and copies it.

**Still open.** An entry that is added and removed again before the origin looks changes no remaining catalog row, and the triggers' message for it is empty. Untried: a trigger function that names the tables of each ALTER PUBLICATION, which a superuser would have to install again.

**Tests.** `PostgresUnreportedChangesIT.restrictedEntryOfAPartitionInThePublicationIsRemoved`, and for the remainder `restrictedEntryOfAPartitionThatIsRemovedUnobservedHidesNoChange`.

**Cost.** One index lookup for each partition in a probe of the catalog.

**Later.** That function [was built](restricted-entry-removed-unobserved.md).
