# A replica that could not serve got or kept the leadership

**Found by** two models that tested operators' tools and the mesh and wrote none of the code.

**How it showed.** Three faults stopped a shard whose other two replicas were ready: the preferred replica was replaced under a host name that the edges did not yet list; it restarted with a route that contradicted the cluster;
or the leader lost its paths to the edges, but not to its followers.

**Cause.** Successors were judged by their logs alone, and no leader gave way for what it could not serve.

**Fix.** Each report carries a `LeaderFitness`: the number of regions that subscribe to the replica and answer its ping, or a negative value for a conflict or a stalled disk. A leader hands over to a higher one, and never to a preferred replica with a lower one.
Among equal logs, a replica in conflict is the last candidate. Equal values move nothing, so the leadership does not circle; the handover for a settings conflict, which did, now uses this rule.

**Test.** `LeaderHandoverTest`, `SubscriberRegionsTest`.

**Cost.** A leader that is cut from the edges keeps the shard for about 6 s, because a gateway renews a follower only every 1.5 s. Each renewal causes one more ping; counting the
subscriptions alone missed a cut in one direction.
