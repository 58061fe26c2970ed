# A page whose render spanned a database snapshot showed half of a transaction

Found by a model that tested PostgreSQL shards and wrote none of the code.

**Symptom.** A render read a price, retried its read of a balance through a failover, and was served with the new balance beside the old price of one transaction. Another page showed a row without the tag's purge that the row's transaction had declared in `candor.after`.

**Cause.** A snapshot stores its rows in several ticks and without dependencies. It first waits for the leases to expire, so that freshness hides the states in between. But a page must only be current as of its read's arrival, which can be long before, and beyond that only ticks and dependencies bounded its inputs' past.

**Fix.** An edge records when a database's shard last delivered changes without a live lease, as every snapshot does. If that followed a read's arrival, and the page has an input there or a write has since depended on that shard, the read notes new ticks of all shards. Joined snapshots, tags and the path must be unchanged through those. The read keeps them, so its next render meets them however busy its inputs are.
If the path's shard is unreachable, such a render is repeated.

**Open.** A model that tested this fix showed that purges on a shard whose database is down renew those ticks in every render, so a busy joined page of another shard is refused.
Noting new ticks only once the lease is live ended that. It was reverted: until then the inputs' ticks had to bound their past, which by the code misses a purge on a shard whose ticks are over 1.1 s ahead.

**Test.** `PageAcrossCopyTest`, of which `shardWithoutALeaseDoesNotRejectABusyJoinedPageOfAnother` is expected to fail.

**Cost.** An edge cannot tell a snapshot from another lapse of a database shard's lease. A render that spans either is repeated if it joins snapshots and an input has changed since, or if an input was written and its tag or path purged. A request that cannot be repeated is then refused.
