# A promotion went unnoticed, and a reconnect stopped an idle shard

**Found by** a model that tested the PostgreSQL connector and wrote none of it; the documents admitted one case.

**How it showed.** Every read was stale after the promotion of a standby that the origin could not reach, or from which a listed one cascaded.
Conversely, a standby whose old and new connections overlapped left an idle shard refused.

**Cause.** Standbys were counted, the highest count was kept, and a fence needed no fresh answer from any host.

**Fix.** A fence counts once every listed host has answered since its start, and every standby that was connected, by name, has acknowledged it. Hosts
are not matched with connections, which proxies and cascades prevent. Two connections of one name are two standbys only if the older one still
acknowledges. A model that tested this fix found three more cases. Standbys of listed standbys now count too, and a write to the old
primary no longer proves a fence.

**Open.** A standby that connects to no listed host leaves no trace on one, and a new connection with an old name looks like a reconnect: PostgreSQL
gives a standby no other identity. Listing the standby in the URL covers both. Expected to fail:
`PostgresFailoverIT.newStandbyWithTheNameOfAPromotedOneDoesNotResumeTheFences`.

**Tests.** `ConnectedStandbysTest`, `PostgresFailoverIT.listedStandbyThatDoesNotAnswerStopsTheFences`.

**Cost.** The role needs `pg_read_all_stats`. A shard is refused while any standby is away or 0.9 s behind, listed or not. With standbys, fences and
commits take effect one or two fence intervals later.
