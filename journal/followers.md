# Followers

## Problem

A region of 1,333 edges asked through relays, one for each shard in each block of about 42 edges. A miss took 1.79 hops (computed), and a late relay made its readers ping every other route
([collapse.md](collapse.md)). The standby, the spare and the relays were three mechanisms. Pushes and copies were sized for thousands of reads a second, whatever the read rate.

## Decision

A follower is a cursor into the owner's [log](slot-log.md), at one of four paces. A miss asks the owner, and followers share the queries only from 10,000 a second.

| Choice | Instead of | Why |
| --- | --- | --- |
| At most 24 edges of a region are candidates | Any 192 edges | A reader would have 64 owners, and a takeover would send 1,333 readers to an edge that they had never asked. With a pool, routes, fallbacks and pings stay among 24 edges. 24 is the size of the regions that carried the reference load on a fleet. |
| The pool takes the hosts in turns | The 24 highest weights | The packet budget is a host's. 7 hosts get 3 or 4 holders each. |
| Followers by the read rate | One holder for each 160 edges | At one read a second for each edge, a slot has 31 queries a second. Eight holders would each be sent every push to answer four of them. |
| The owner announces its followers | Each edge computes them | Only the owner knows the rate. The announcement is one packet an edge in 10 s, and exists only above 3,333 queries a second. |
| Followers outlast a takeover | A new owner starts alone | It would get up to 16 times its load at once. |
| An edge outside the pool contacts a leader only when every candidate is late or has failed | Every edge reports when the owner is late | That was 1,333 reporters for one late owner. |

**The cost:** a region keeps at most what 24 caches hold, three times over. For 80 million keys of 150 B that is 2.5 GB at each of them, outside the heap.

## Packets at one read a second for each edge

Simulated, one run each: 64 shards, 250,000 Zipf writes and 1,333 reads a second, a round trip of 200 ms, 1% loss. The region has 40 edges, since none of these messages depends on their number.

```sh
candor simulate hot-keys --edges 40 --shards 64 --keys 80000000 --zipf --write-rate 250000 --read-rate 1333 \
  --loss-percent 1 --warm-up 12s --duration 3s
```

| Messages a second in the region | 256 KiB a second for each slot | A budget that follows the reads |
| --- | --- | --- |
| Segments; parity | 10,123; 3,193 | 3,071; 1,516 |
| Requests, with their repeats | 2,180 | 3,120 |
| Reports and grants | 3,065 | 3,062 |
| Copies (MB); their acknowledgements | 907 (2.8); 907 | 773 (1.5); 773 |
| Queries and answers; pings | 3,873; 459 | 3,830; 465 |
| Packets at each of 7 hosts, computed: with the leaders; copies; queries and pings | 2,650; 1,150; 1,060 | 1,540; 760; 1,050 |
| Read of a recent key, p50; p99, ms | 1.3; 11 | 33; 221 |
| Snapshot p99, ms; refusals | 500; 0 | 403; 0 |

The computation takes a packet for each message or 1,400 B, one TCP acknowledgement for each copy, and both ends of the 6 in 7 regional packets that cross hosts. Messages that share a packet count twice, so it is an upper bound.
Interest keeps growing for minutes, which would raise the first column until its budget is spent, but not the second. After these runs, a request's repeat moved into the packet of the next report, which was not measured.

**The trade-off is real.** Below 40 reads a second for a slot, and with many shards, a changed key now costs a round trip to the origin. Continuous pushes take 150 packets a second for a slot, and requests 4 for each read.
With one or two shards the budget is as before, and the reference fleet's 6,250 reads a second get a budget above the 250 kB a second that they use.

Values take 2,300 of a host's budget of 5,000 packets. Reports and grants are 440 of those, and slower ones would slow the replacement of a paused owner. Parity for a lone answer is about 200.

## What failed

- **A budget alone saves few packets.** A spent token bucket pays for one push in nearly every tick, each with a segment and a parity (by reading; it was not run that way). It now waits until it can fill two segments.
- **No edge outside the pool ever asked the leader** in the first version. One whose paths to all candidates were slow then refused misses for ever, because only a grant can show that the owner is not merely busy.
  `PartialPathTest.edgesThatAreSlowTowardTheirWholeRegionFetchForThemselves` failed before the fix.
- **A hot key's push waited 12 ms** whenever it did not fit the previous tick's remainder. A test had passed by the luck of its sizes, and failed when the budget changed slightly.
- **Idle slots cost more than the reads.** On a fleet, an edge that read once a second spent 1.2% of a core on its control thread, half of it visiting 64 slots in each poll and their routes every 50 ms.
  Only slots with work are polled now, and idle routes are checked once a second unless a peer is being pinged. The gain has not been measured.

## An owner that was saturated from the start did not recover

Simulated, one run each, with one core for each edge: `candor simulate hot-keys --edges 70 --shards 1 --keys 2000 --zipf --write-rate 3900 --read-rate N --warm-up 4s --duration 2s`.

| Reads a second, from a cold start | With relays (`94aecb1d`) | With followers |
| --- | --- | --- |
| 12,000 | Not run | None refused; p99 1.9 ms |
| 25,000 | None refused; p99 2.9 ms | **90% refused,** and 93% after 10 s |

Relays existed before the load, and followers are added about a second after it. By then the owner is saturated. Its log carries about 200 segments a second, which is the minimum rate, so few values arrive, the followers pass
nearly every query on, and the owner refuses it. The likely cause is that `RateController` takes the owner's backlog for a queue on the path. That was not traced, and a gradual rise of the load was not run.
With the owner paused or its power cut in that state, the checker found no violation.

It was traced later. The guess was half right: `RateController` subtracted the owner's backlog from the delay, but the backlog also overflowed the owner's socket, and 65% loss counted as congestion.
Without that, three kinds of repeated queries kept the owner saturated. Each row adds to those above it (simulated, 25,000 reads a second, one run each).

| Change | Refused | Read p99, ms | Measured after |
| --- | --- | --- | --- |
| None | 93% | 1,254 | 4 s |
| Loss does not count while pings show a backlog of 50 ms | 2.1%, with 109,000 queries a second for 32,000 misses | 1,053 | 5 s |
| An answer repeats one query at most, and none if it ends a flight. It used to repeat every later query of its key | 0 | 1.8 | 5 s |
| A repeat waits for two more round trips of its target | 0.9% | 1,357 | 4 s |
| The first copy to a serving follower does not pause | 0.5% | 766 | 4 s |
| A grant repeats no query to the same edge, and only a new version counts as refuted | 0 | 1.8 | 4 s |

**The cost:** an edge whose own interface is so congested that its pings wait 50 ms no longer lowers its log's rate for loss. It loses the slot instead, as any slow owner does.
A limit of 2 late fetches for each loop, in place of 16, gained little. While the socket overflows, hedged snapshots still triple their fetches.
