# Membership

Trees and owners are hashed over a region's view, so a view should converge in well under a second and rarely
be wrong. No safety property depends on it.

## What we took

Sources: the README and `suspicion.go` of `hashicorp/memberlist`, which describe SWIM and one part of Lifeguard,
and the opening of HashiCorp's post "Making Gossip More Robust with Lifeguard". We did not read the two papers.

| From | Taken | Changed |
| --- | --- | --- |
| SWIM | Direct and indirect probes, and suspicion that the suspect can refute | Targets are six stable ring neighbors, not random members. A new target costs a TLS handshake, and on some networks seconds for its first packet. |
| memberlist | Gossip apart from probes, tombstones, full state over TCP | Changes are flooded. State is exchanged only when view digests keep differing. |
| Lifeguard | Independent confirmations shorten a suspicion; an unhealthy observer is slower to accuse | The timeout falls linearly, not logarithmically. Timers count rounds that the edge ran, so its own pause accuses nobody. |

A tombstone lasts 60 s, and so does the power of an announcement to introduce a member. A peer that was paused
for longer therefore cannot bring a departed edge back, and the table stays bounded under churn.

## A mass start

`candor simulate startup --edges 333` starts a region within 1 s, ten edges to a core, with 64 shards and 2 ms of
CPU for each end of a handshake. We expected gossip to be the cost. It was handshakes. All figures are simulated,
from one seed.

| Change (each includes those above) | Ready | Connections at one origin | Connections per edge |
| --- | --- | --- | --- |
| None | 8.1 s | 290 | 409 |
| Ping owners on the fill connection, not over a datagram session of its own | 8.1 s | 290 | 351 |
| Wait up to 6 s for a region that is known to exist, and back off between seeds | 5.0 s | 184 | 294 |
| Only seeds and first callers accept joins before they have joined | 4.3 s | 63 | 299 |

At first an edge acted as its own gateway after 300 ms without a view. On a busy machine nearly all did, and their
64 handshakes each delayed the view further. Waiting was not enough: edges joined each other in pairs, and each
pair became gateways. Other regions account for 30 of the origin's connections.

With up to 3 s of delay on the first packet between two machines (`--idle-delay 3s`), origin connections fell from
358 to 79, but the start took 10.5 s instead of 8.3 s.

When 5% of the machines then crash, their edges leave every view in 5.2 to 5.5 s, and no other lease lapses.

## What remains

The first reads connect each edge to about 128 owners. At 50 reads a second per edge from cold, those handshakes
let most leases lapse for about 4 s. With 1,333 edges (`--idle-delay 3s`: ready in 13.7 s) an owner accepts up
to 2,400 connections, and 22 running edges were removed from a view until they refuted. The model runs a burst
of handshakes without yielding, while the transport interleaves them with other work, so it overstates this. Fewer
owners per region, or TLS session resumption, would reduce it.

## Probe traffic

Both ends of a link probed twice a second, which is 48 packets a second per edge. An edge now skips a neighbor that
it heard from in the last round: 16 packets a second, by calculation.

## View changes at 1,337 members

`Rings.selectMonitored` sorted all members after each change, which was 30% of the control threads' time in a fleet's profile. It now sorts the last selection and the members that have joined since.
Its first version copied all members at each removal of a mass failure, which was 8% of a simulated pause of three hosts in seven; a flag replaced the copy.

Merging gossip was 23% of that pause's simulated CPU time, since each edge gets each record from six neighbors. We built a queue that sends no record back to the neighbors that sent it, and dropped it unmeasured.
It changed the timing of `DisseminationTest.slowEdgesReceiveALongGapOnce`, whose property holds for only 15 of 20 seeds and stripe counts without the change, and for 16 with it. That repeated gap had [four causes](frames.md#a-long-gap-once).
