# A promotion went unnoticed, and a reconnect stopped an idle shard

**Found by** a model that tested the PostgreSQL connector and wrote none of it; the documents admitted one case.

**How it showed.** Every read was stale after the promotion of a standby that the origin could not reach, or from which a listed one cascaded.
Conversely, a standby whose old and new connections overlapped left an idle shard refused.

**Cause.** Standbys were counted, the highest count was kept, and a fence needed no fresh answer from any host.

**Fix.** A fence counts once every listed host has answered since its start, and every standby that was connected, by name, has acknowledged it.
Two connections of one name are two standbys only if the older one still
acknowledges. A model that tested this fix found three more cases. Standbys of listed standbys now count too, and a write to the old
primary no longer proves a fence.

A standby that took a promoted one's name resumed the fences. The identity is now the name and the slot, or without a slot the name and the address. A
reader address that moved to another standby counted as a rename; a host now retires its earlier identity only if the name or the server's own address is
unchanged, and the two were never live at once. A host whose upstream is no listed server retires it only by a new name at the same
upstream. A model that tested this fix showed why: a proxy and an unlisted standby with the host's name look alike. So a standby that leaves a proxy and changes
its name at once needs `ignored_standbys` (expected to fail: `ConnectedStandbysTest.hostMayLeaveAProxyUnderANewName`).

**Open, with no fix.** A standby that connects to no listed host changes nothing that an origin can query, so runs with and without its promotion look
the same. Only a listed standby that follows it gives it away, by its timeline. Likewise, a new standby with the same name, slot and address has the same row
in `pg_stat_replication` as a reconnect. Counting the connection's start would refuse for good after every restart of the primary. Listing the standby
covers both. A [closed set of hosts](../postgres-hosts.md) has since replaced these rules, and fixed the second case.

**Cost.** The role needs `pg_read_all_stats`. A shard is refused while a standby [gives no proof](lagging-standby-refuses-shard.md), and after an unlisted one
without a slot changes its address. With standbys, fences and
commits take effect one or two fence intervals later.

**Later.** The [closed set of hosts](../postgres-hosts.md) replaced this mechanism and its unit tests.
