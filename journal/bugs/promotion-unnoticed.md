# A promotion went unnoticed, and a reconnect stopped an idle shard

**Found by** a model that tested the PostgreSQL connector and wrote none of it; the documents admitted one case.

**How it showed.** Every read was stale after the promotion of a standby that the origin could not reach, or from which a listed one cascaded.
Conversely, a standby whose old and new connections overlapped left an idle shard refused.

**Cause.** Standbys were counted, the highest count was kept, and a fence needed no fresh answer from any host.

**Fix.** A fence counts once every listed host has answered since its start, and every standby that was connected, by name, has acknowledged it. Hosts
are not matched with connections, which proxies and cascades prevent. Two connections of one name are two standbys only if the older one still
acknowledges. A commit of the application also proves a fence, as before: with writers on two primaries, no answer is right.

A standby that is neither listed nor ever connected to the primary leaves no trace there, so no origin can notice its promotion.

**Tests.** `ConnectedStandbysTest`, `PostgresFailoverIT.listedStandbyThatDoesNotAnswerStopsTheFences`.

**Cost.** The role needs `pg_read_all_stats`. An idle shard is refused while any standby is away, listed or not. With standbys, a fence counts about
one interval later.
