# A listed standby that lagged or did not replicate refused its shard

**Found by** the project's own record of what the fix for [unnoticed promotions](promotion-unnoticed.md) cost.

**Cause.** Every connection had to acknowledge each fence, because none was matched with a host, although the host had answered in recovery.

**Fix.** A host whose WAL receiver is matched with a connection need only answer. Equal names are no match, since it may cascade from an unlisted standby
with its name; its upstream must be a listed server, or the connection must come from its address. A standby on a later timeline stops the fences.
A model that tested this fix moved a reader address to another standby, which then answered for the promoted one. A match now holds only for the server's own
address and port. Another found that a standby shows its settings as they were written once it has followed a timeline switch, so its name was misread and it
answered for an unlisted one; both forms are parsed now. It also found two changes of a listed standby's name or slot that left the old identity expected.
Containers can share an address and port, so a host whose receiver shows another name or slot does not answer for its earlier identity.

**What still refuses.** A listed host that does not answer: a refused connection may be a firewall's, and even if it acknowledges, its own standbys are
hidden. That includes a dead former primary that the store does not know as one, as after an upgrade from 0.2.0, whose checkpoint names no hosts. An
unlisted standby has no proof but its acknowledgement.

**Tests.** `PostgresListedStandbyIT.listedStandbyThatAnswersNeedNotReplicate`, `listedStandbyDoesNotVouchForItsUnlistedUpstreamOfTheSameName`,
`listedStandbyOnALaterTimelineStopsTheFences`, and `ConnectedStandbysTest`.

**Cost.** One more query in each poll of a standby. The checkpoint has format 4.

**Later.** The [closed set of hosts](../postgres-hosts.md) replaced this mechanism and its unit tests.
