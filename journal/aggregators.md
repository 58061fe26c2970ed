# Aggregators

## The problem

Each shard sent a datagram a tick to every gateway and acting reserve. With 64 shards that is 6,400 packets a second at one host, on
virtual machines whose network saturates near 10,000 ([time-breakdown.md](time-breakdown.md)). For 30 regions, a leader sent 6,000.
A tick of all shards is about 8.6 kB, so the floor at a gateway is 800 packets a second.

## Options

These were compared by arithmetic, for 64 shards, 30 regions and 1,200-byte datagrams. Only the last was built.

| Option | Packets a second | Why not |
| --- | --- | --- |
| The gateways of the origins' region aggregate | 6,400 at each of them, if the origins have one site | It gains nothing for one region, and a site needs edges |
| Two origins of each site, with parity | 1,200 at a gateway; 14,100 at an aggregator with three sites; 5,600 inbound with one | The aggregator's host saturates |
| Two origins for each 8 shards, with repeats | 1,700 at a gateway; 6,800 at an aggregator | The region's other gateway already repairs a loss within a tick |
| **Two origins for each 8 shards, with redundancy only after losses** | 800 to 900 at a gateway; 3,800 at an aggregator; 200 from a leader | |

## Decisions

- **Gateways compute the plan.** Any origin relays what it is asked for, so there is no election, and a disagreement costs only copies.
- **Gateways keep a standby cursor at each leader.** Rollback detection, fitness, repairs, detours and forwarders then need no change, and an aggregator
  needs no store, no validation and no repair. The cost is three packets for each replica every 600 ms: 320 a second for 64 replicas, and 960 for 192.
- **The fallback has a reduced rate.** A late gateway cannot tell itself from a late aggregator. Asking the leader first who is ahead takes a second round trip,
  which lapses a lease at 260 ms. So the gateway subscribes at once, to pushes 40 ms apart: at most 50 packets a second a shard, with repeats. Reserves get the same.
- **Storms bypass them.** An aggregator would send 16,000 packets for one tick of a storm, where each leader sends 3,900. The leader decides, since it knows first.
- **No new time constant.** The rules reuse the silence timeout, the heartbeat, a detour's trial, the lease and the expiry of clock samples.

## What we got wrong

The first 150 seeds had one violation of "no blind serving": an edge that was cut from a leader still had its lease, through an aggregator.
The stamp was true. The checker's paths led only through edges, so a history now declares which origins may relay. They count for that check alone.

## Measurements

Simulated (`candor simulate window`, 64 shards in three sites, 8 regions, 250,000 writes/s, one seed each). Direct is `--broadcast aggregate_from=10000`.

| Edges; loss | Last edge's excess p99, ms: direct; aggregated | Messages a second at an edge | Bytes an invalidation |
| --- | --- | --- | --- |
| 32, half of them gateways; none | 8.5; 10.5 | 3,950; 1,255 | 5.8; 3.4 |
| 16, all gateways; 0.2% | 3.5; 12.8 | 7,282; 1,960 | 8.3; 4.1 |
| 16, all gateways; 1% | 11.4; 13.2 | 7,246; 2,473 | 8.3; 5.9 |

The second bundle costs about 2 ms. At a low loss, a lost push costs its 8 shards a tick, and with 8 regions that reaches the p99.
Redundancy first began only after four losses in about 100 pushes: at 1% loss and 32 edges, the p99 was then 48 ms against 18, and the maximum 188.

Of 2,000 seeds with `--aggregators`, 4 broke "one refetch", all in the `stalls` profile and with the reason `owner_changed`. Without aggregators, 5 of 120 seeds of that profile with 5 shards break it too.

On real processes, `bench stream --edges 4 --separate-edges 2 --objects 20000` ran 64 synthetic shards and the edges on three cores of a busy machine.

| | Direct (one run) | Aggregated (one run) |
| --- | --- | --- |
| Bytes an invalidation at a gateway | 8.3 | 3.4 |
| A gateway with two children, share of a core | 31% | 21% |
| All origins, cores | 0.74 | 0.80 to 0.99 |

With one region the origins pay for the hop and save no copy. The aggregated run needed the default warm-up of 60 s: in three runs with 20 s, the
origins were still catching up on ticks that they had missed while starting, which they had not in two direct runs. We did not trace that.

With `rehearse.py`, 16 real shards and two hosts of two edges, a gateway's host had 590 packets a second in all while idle, where the direct pushes alone are 1,600.
Under load the three cores were saturated (write p50 2.3 s), its packets rose to 2,800, and reads timed out, 13 of which violate convergence. No answer was wrong.

## An aggregator that stays late

Every real fleet had hosts that lost 15% to 65% of their CPU time. An aggregator there still answers pings, so the plan kept it, and each of its 8 leaders sent 25 pushes a second to each of 30 gateways for good.

Removing it from the plan's candidates would also move other groups, each of which then goes direct for a trial. So each group has a spare that no load count includes, on another host if possible.
A gateway changes to it once half of the link's shards have come directly for 8 trials, and back by the same rule. A gateway that is late itself thus changes every 5.4 s, which costs each leader at most one more copy.
`AggregatorTest.aggregatorThatAnswersButStaysLateIsReplaced` failed before the change. 2,000 seeds with `--aggregators` had no violation. It was not measured on a fleet.
