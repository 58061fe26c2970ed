# A partition's restricted entry hid changes and was removed again

**Found by** a model that tested the PostgreSQL connector and wrote none of it.

**How it showed.** A partition was added to Candor's publication with a row filter, updated, and removed from it while the origin was paused. The update was never served.

**Cause.** The entry leaves no catalog row, and the event triggers' message for it was empty.

**Fix.** A further event trigger writes a message for each entry with a row filter or a column list that `ALTER PUBLICATION` adds. The origin withholds the table in that transaction, and copies it.

It has its own function, because origins compare the body of the existing one. A changed body would refuse every partitioned table under one of the two releases during an upgrade. The message has the form of a rewrite, so 0.11.0 copies too.
Publishing each partition, so that a second entry fails, would leave detached partitions published.

**What remains.** A database keeps the triggers of 0.11.0 until a superuser installs them again, which the changelog asks for. Origins do not require the new one, since an upgrade would then refuse partitioned tables.

**Test.** `PostgresUnreportedChangesIT.restrictedEntryOfAPartitionThatIsRemovedUnobservedHidesNoChange` was expected to fail, and now also covers `SET TABLE`.

**Cost.** Installing the triggers again copies each partitioned table once.

## Independent test

A model that wrote none of the fix upgraded two shards from 0.11.0 node by node, on PostgreSQL 18 with a role that is no superuser. The former triggers refused nothing. Installing the new ones copied the partitioned table once, as the changelog says. Another application's publication of that table caused no copy.
