# The packets of a large region

## Problem

1,337 edges on 7 hosts [saturated](ladder.md) at one read a second each, and their packets rose from 2,000 to 17,000 a second a host. Nobody had counted them by type.
`candor_mesh_packets_total` now does that on real nodes. The figures here are **simulated**: 7 hosts of 191 edges, 64 shards, 30,000 Zipf writes a second, a round trip of 70 ms and 1% loss, one run each.
Idle, that region has 1,860 packets a second and 4,840 sockets a host, and the fleet had 2,000 and 4,500.

| Packets a second at a host, in and out | Idle | 1,340 reads a second | With spot probes | Every edge late by up to 150 ms |
| --- | --- | --- | --- | --- |
| Queries, answers and refusals | 0 | 1,280 | 3,040 | 4,130 |
| Notices | 0 | 210 | 490 | 340 |
| Segments and parity | 0 | 1,030 | 1,040 | 970 |
| Copies and their acknowledgements | 260 | 960 | 980 | 1,000 |
| Reports, grants and requests | 130 | 590 | 590 | 610 |
| Pings and their handshakes | 160 | 140 | 140 | 390 |
| Membership | 770 | 770 | 710 | 530 |
| The stream | 400 | 610 | 610 | 1,760 |
| All | 1,860 | 5,710 | 7,740 | 9,920 |

- **The probes were ten times the load.** 50 spot probes at 1,337 edges and 500 probes at 27 polled ones are about 14,000 reads a second (computed).
- **80% of the misses took the control thread,** 14 s into the load. An edge learned each of 64 owners by a notice, which takes minutes at one read a second. Each leader change repeated that.
- **A late holder was dialed by its readers,** because the second ping took TCP. Four silent holders also spent an edge's whole ping budget, and it then suspected no further one.
- **An edge that had read once polled every 50 ms for ever,** and asked the socket thread about each holder once a second.

## Decision

| Change | Its own gain, at 7 hosts of 20 edges with the same load |
| --- | --- |
| A loop asks the preferred owner while it knows no other. A holder answers whatever generation the asker knows | The first 4 s have 10 packets a second of control queries, answers and notices, against 1,106 |
| Outside the pool, pings are datagrams until a flight has timed out. Until then the verdict is at most `SUSPECT`, or `FAILED` after 8 s of silence | Handshake packets with a paused host: 61 against 475; with a slow one: 11 against 62 |
| A small parity shares the packet of the next segment or grant | Segments and grants: 890 against 1,150. A lone lost answer is restored within 50 ms, where it took 12 |
| An idle edge outside the pool has no timer for fills | 2 wake-ups a second, those of the membership, against 22 (by reading) |

## Not done

- **A relay on each host** would merge the 191 queries of a probe key into one packet. Every other miss would take two hops.
- **Copies to the standby every 250 ms** would save about 500 packets. The reads that wait for a paused owner would grow in proportion.
