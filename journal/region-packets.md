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

## A failed host

Simulated, with 1 of 7 hosts paused for 10 s: 13 of 11,598 reads elsewhere timed out at 191 edges a host. Killed, with 20 a host: none. With that host late by up to 900 ms: none. The timeouts had three causes.

| Cause | Change |
| --- | --- |
| The version was in transit to the paused owner, or not yet copied. [One refetch](one-refetch.md) forbids a second body until that owner has failed | None. It is about one round trip of a slot's requests, for each slot |
| The edge had spent its ping budget, so it never suspected the holder, and never repeated its query | An overdue query always gets its first ping. The pool's edges have a larger share |
| With 3 of 7 hosts paused, all three candidates of some slots were among them, which blocks the shard for 8 s | The candidates are on three hosts, where they were on two or three. No two hosts then hold a whole slot. **For three paused hosts it showed no gain:** 205 of 7,648 reads timed out, against 116, in one run each with different slots affected |

On real processes the control threads also rose from 0.4 to 1.5 cores a host. Each verdict on a silent holder searched the 1,337 members, for each of its routes, every 50 ms. That is a binary search now; its gain was not measured.

## What a fleet added

A run on real hosts counted two things that the simulated region, whose edges are all equally prompt, lacked.

- **On the busiest host, 40% of the loops' queries were refused,** presumably because its holders' streams were over 30 ms behind the askers'. Each took a second query between two control threads.
  A lagging holder now fetches at once what it lacks, and sends a version that is current so far with its refusal. With 140 late edges, control queries and answers fell from 175 to 103 packets a second (simulated).
- **A slot had 190 segments a second,** against 100 here. The polls of one probe key raised the push budget of its whole shard, and a miss at the holder counted twice. A key now counts three times in 50 ms at most. In that simulated run, segments fell from 773 to 694, and the median read of a recent key rose from 20 to 30 ms. Neither change was measured by itself.

## Large values and a restarted shard, on real processes

At a round trip of 300 ms with TLS and no loss, 1 to 10 values of 200 KB changed 10 to 100 times a second. All 1,694 reads and snapshots were served, with a p99 of at most 634 ms.

After all three replicas of a shard restarted on three cores that they shared with edges and the load, reads were refused for 10.7 and 11.2 s, against a limit of 10. The replicas took 6 to 9 s to open their stores, and 1 to 2 s to replay their logs.
The refusals were all `shard_unreachable`, so fills are not the cause.

## Why recently read keys still cross to the origin

At Rosk's load a key is written 187 times for each read. A p99 below the round trip needs nearly every version of the keys that the region read in a minute: about 73,000 pushes and 14 MB a second for a region (computed),
to answer 1,340 reads. That is 1,900 more packets a second at each edge host and 8,000 at each origin host. The p99 of all reads would not change, because over half of them are first reads. So the budget stays tied to the read rate.

## What failed

- **Routes that were checked once a second** doubled the slow reads of `ChurnTest`, which had not been run before that change was merged. A change of the pool's suspected or refusing edges now triggers the check.

## Not done

- **A relay on each host** would merge the 191 queries of a probe key into one packet. Every other miss would take two hops.
- **Copies to the standby every 250 ms** would save about 500 packets. The reads that wait for a paused owner would grow in proportion.
