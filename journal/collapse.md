# A region that collapses under its own reactions

On seven hosts, 336 edges collapsed under 4 reads a second each, and 1,337 did not start ([time-breakdown.md](time-breakdown.md)).

## The loop

`candor-bench/fleet/rehearse.py` gives each host a network namespace, and drops its packets above a rate. With 4 hosts of 32 edges,
16 shards, 4,000 packets a second and 6 cores, 0.7.0 never started, without any read. A temporary patch counted each message, and the message that caused each dial.

1. A candidate pings its peers. A first ping waits for a handshake, and after 100 ms of silence a second one dials the fill lane.
2. Three peers that are silent for 1 s count as a split. The edge then pings the relays, candidates and owner of every shard, and reports to every leader.
3. Those peers wait for handshakes too, so they are silent, and the split never ends. Each gets 10 to 14 pings a second.

After 65 s the 128 edges sent 49,000 pings a second, four of five messages between edges. In 160 s they dialed 121,000 times, 82% of them for a ping.

## Further loops

Removing the first loop was not enough. The simulator now counts packets between hosts by message type, and can give each host one queue of a fixed rate
(`PacketQueues`; a datagram is dropped after 500 ms, TCP never backs off). It showed these, with 7 hosts and 10,000 packets a second. Figures are simulated, per host, in and out.

| Loop | Packets a second | Bound now |
| --- | --- | --- |
| Pings of every route | 18,000 to 31,000 | A host's edges share 200 pings a second. When the budget is low, each wait gets one ping in 3 s, and when it is spent no wait starts |
| Every late edge followed its peers on other hosts, and each host pulled about 26 streams | 6,500 to 12,000 | Only a packed host's root and first reserve follow other hosts, and they leave one that answers late |
| Ever later reserves turned to the origins, on hosts whose links were already full | 62 acting reserves among 448 edges | The second edge of a packed host waits 7 s, and the third 29 s |
| Joining edges dialed three more seeds with each attempt, and served alone after 6 s | 7 to 18 dials an edge (measured) | One seed more per attempt, none while one is busy; a seed's answer extends the wait |
| Lost pings moved datagrams to TCP, with a dial for each link | up to 1,100 links a host (measured on the fleet) | Simultaneous pings on both protocols decide, and one dial in 0.5 to 4 s |
| After any lateness, each reader pinged each late holder for 30 s more | The whole ping budget (measured) | That precaution ends when a quarter of the burst is spent |

A full queue delays a round trip by more than a lease, so a host recovers only if its demand **with every lease lapsed** is below its rate. That demand is the figure to watch.
`PackedRegionTest` overloads three hosts of 32 edges at 2,500 packets a second. With the pings bounded, it was about 3,000, and no read was served 8 s after the overload.
With the second and third rows, every read was.

At first only those two edges could ever look outside their host. An independent sweep then cut just them off, and the host's other edges refused for 20 s, or for ever
behind a delay. Further reserves now join them at doubling intervals, so twice the lag adds one edge.

The first budget stopped the detector's clock while it was spent, which seemed safe: verdicts only came later. But late replies then looked timely, and a host that was
1.2 s from the others refused reads for over 30 s instead of 7. A ping on TCP is evidence until it is answered, so the clock can run and only the repeats are withheld.

## Control traffic inside the host

Six random neighbors and random reserves put six of seven control packets between hosts, and flooded every record into a host 1,000 times.

| Option | Outcome |
| --- | --- |
| Neighbors on the same host only | Nobody detects the loss of a whole host |
| Suspect a whole host when its boundary edges are silent | One false alarm suspects 191 edges. Not built |
| Keep six random neighbors, and probe remote ones rarely | Gossip and its handshakes still cross. Not built |
| **Sort the rings by host, and add two monitors on other hosts** | Six gossip links a host. Membership takes 580 packets a second at 191 edges, 3 an edge; it was 15 an edge at 32. A lost host is removed within 10 s |

A host first counted as packed at 24 edges. The first 24 edges of each host then caused more handshakes than the rest of the start, and seven hosts of 64 collapsed. With 8 they start in 7 s.

Asking one seed first exposed an old race: an edge missed the gossip between its state and its first contact with its neighbors, unless its seed happened to be one.
That failed 62 of 100 seeds of a test, and 1 before. The sender of a state now includes its last receiver in the gossip for two rounds, and it is 1 again.

## A peer without a handshake

A reader asks up to 24 holders. At 20 packets a handshake, the first minute of reads cost a host of 191 edges about 180,000 packets, at first 7,600 a second.

| Option | Why not |
| --- | --- |
| Close the connection sooner, or resume TLS sessions | The first contact is the cost |
| Relay the first misses while handshakes run slowly | The same packets in total, and one more hop |
| A signed key exchange in datagrams | A round trip, and as much public-key work as TLS |
| One key for the region | Every edge could read every pair's packets, and a rotation needs agreement |
| **X25519 keys in the membership** | Chosen: no extra packet and no round trip |

An edge's certificate names only its role, so a key that the membership vouches for authenticates as much as a handshake did. Revocation needed care: an edge that could
gossip on derived sessions would stay a member for ever, so the membership uses only sessions from handshakes. Replay needed a counter that outlives the session.
The cost is 33 bytes in each member's record, and 48 bytes of heap for each member at each edge. After a reload of certificates, peers need handshakes for five minutes, as before.

A probe of a random member is now cheap, so an edge whose peers are all silent starts those probes at once. `SlowRelayTest` lapsed a lease in 1 of 200 seeds before that, and in none after.

## Each step's gain

Simulated, 7 hosts of 48 edges that start at 10 a second, 64 shards, 10,000 packets a second a host. Steps are cumulative, and each is one run.

| Step | Packets a second, 10 to 15 s into the start | Outcome |
| --- | --- | --- |
| 0.7.0 | 44,400 | Collapsed |
| Ping budget, at 600 a second | 27,500 | Collapsed |
| Neighbors, reserves and the tree inside the host | 19,300 | Collapsed |
| Derived sessions; budget of 200; one reserve a host | 19,400 | Collapsed |
| Packed at 8 edges; only heads follow other hosts; and, from other changes, frames and 24 holders | 4,300 to 7,700 | Every lease by 20 s. Idle 2,300, with reads 3,400 |

In the last state, a delay of 400 ms between hosts raised the rate to 8,400, and every read was served in the 5 s after it.
1,337 edges with 16 shards started in 20 s, with 15 dials each and at most 3,400 packets a second.

## Real processes

The machine was shared, so CPU seconds and dials are more reliable than times.

The rehearsal of the first section, with 6 shards and the origins on a core of their own, started in 38 s with 28 dials an edge. Five cold load generators then starved the edges,
and 467 reads were refused. The region recovered under its load, and served 2,889 of the next 2,892. That is one run, and 0.7.0 was not run in this lighter layout.

`start_and_pause.py` with 250 edges and 4 shards on 6 cores, which is the density of 1,333 on 32. The runs alternated. The second column includes frames and the other changes up to `6ef9297d`.

| Two runs each | `94aecb1d` | `6ef9297d` |
| --- | --- | --- |
| Every edge is ready, s | 59, 57 | 47, 43 |
| Dials an edge | 27.5, 27.1 | 17.2, 19.0 |
| CPU seconds of the start | 273, 257 | 185, 180 |
| Stalls of 2 s | 3, 0 | 34, 0 |
| CPU seconds of 8 idle seconds | 35, 38 | 24, 24 |

On seven real hosts, 1,337 edges then started but ran out of CPU under load, not of packets. The push interval had not helped: timers are late only once the cores are full,
and a relay follows the shortest request below it. It now has a minimum above 64 edges a host. With 150 idle edges on 6 cores, 26 ms cut the stream threads from 27 to 16 CPU seconds in 12 s
(one run each). It adds up to that time to the stale window.

## What remains

- A leaf of a packed host should now send about 16 control packets a second, by calculation from the 27 measured before the last change. Renewals and clock samples are 9 of them.
- At 191 edges a host, an edge gets one ping a second, so after its burst it finds slow paths to further holders one in about 10 s.
- A late holder still causes a dial of the fill lane, within that budget.
- Each change of gateway costs a handshake with every origin.
