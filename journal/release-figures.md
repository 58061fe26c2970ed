# The figures of release 0.1.0

What `43a08f9` and its ancestors measured, with each method. The commands need those commits, which had other
dissemination and fill protocols. [Performance](../docs/performance.md) has the current figures.

## Targets

The reference load is 64 shards, 80 million keys and 250,000 writes/s. Each linked section gives the
size at which its figure was measured, which is often smaller.

| Figure | Target | Measured | Result |
| --- | --- | --- | --- |
| [Excess p99, one machine](#against-the-baseline-commit), without TLS | 25 ms | 20.3, 21.5 and 22.1 ms on a quiet host | met |
| [Excess p99 at 1% loss, 8 edges](#the-window-under-loss-beside-nats) | 50 ms; half of NATS's | 21 to 32 ms; NATS 213 to 346 ms | met |
| [Excess p99 at 1% loss, fleet](#real-fleets) | 50 ms | 74 ms at 312 edges; no valid run above that | **missed** |
| [Excess p99 while a gateway or relay fails](#the-window-while-a-gateway-or-relay-fails) | 100 ms | gateway killed: 35, 53 and 70 ms; no valid run with a pause | met for a kill; paused **missed** |
| [Storm](#storms): 3 million keys acknowledged | 1 s | p99 951 ms, worst 1,125 ms | worst case **missed** |
| [Storm](#storms): excess p99 | 300 ms, no lease lapses | 276 ms, no read refused | met |
| [Heal](#heals): serving again; bytes per edge; excess p99 elsewhere | 2 s; 12 MB; 100 ms | 4.6 s; 12.6 MB; not measurable | all **missed**; write guard failed |
| [Heal during a storm](#heals) | 10 s | 1.1 s on 58 machines; 3.6 to 8.2 s on one saturated machine, where the storm then takes 26 to 29 s | met; on one machine the write guards failed |
| [Mesh bytes per invalidation](#real-fleets) | 4 B | 3.4 B at 1,336 edges a region; 4.35 B at 52 | met in large regions |
| [Edge CPU for the stream](#the-cost-of-following-the-stream) | 5% of a core | 6.5% to 9.0% | **missed** |
| [Mesh state](#simulated-fleet) (simulated); [memory per object](#cache-hits) | 32 MB, flat; 300 B | 23 MB at a gateway, flat; 293 B | met |
| [Hits per core](#cache-hits), 1 KiB | 2x Varnish; 1.5x nginx | 2.6x to 2.9x; 1.53x to 1.62x | met; equal p99 **missed** |
| [Read p99 of a hot key](#hot-keys) | 20 ms | 8.8, 9.0 and 14.3 ms; 189 ms at 1% loss, simulated | met without loss |
| [Leader lost](#replicated-origins): writes; reads resume | 1 s | worst of 24: 723 ms; 1,011 ms | **missed** once |
| [A joining edge serves](#churn) | 2 s | worst 0.43 s at 4 shards; 0.68 s at full size, and 1.8 s without spare CPU | met; at full size the write guard failed |
| [Growth of the excess p99, 1,000 to 40,000 edges](#simulated-fleet) | 15 ms | simulated: 28 ms with the pauses of the real run, 3.9 ms on quiet machines | **missed** |

## Real fleets

Every run has 64 origin processes with one replica, 250,000 Zipf writes/s, TLS on the mesh, and 1% loss
between sites with the round trips of `candor-bench/fleet/round-trips.txt`. The machines are AMD EPYC
VMs with MTU 60,000, whose traffic passes through a user-space tunnel, and whose speeds vary twofold.
Each also runs its share of the load generator. **Reads are in cleartext, and far fewer than the
reference workload's 250,000/s.** Each column is one run, and times are in ms.

| Edges | **312** | 704 | 1,336 | 10,111 |
| --- | --- | --- | --- | --- |
| Machines; regions | 40; 6 | 76; 1 | 150; 1 | 1,000; 30 |
| Edges on a typical machine | 13 on 4 cores | 7 on 1 core | 7 on 1 core | 7 or 8 on 1 core |
| Keys; reads/s | 80M; 6,000 | 8M; 1,400 | 8M; 2,700 | 80M; 20,000 |
| Stale window p50; p99 | 89; **128** | 170; 442 | 296; 1,894 | not measurable |
| Excess p50; p99 | 32; **74** | 70; 342 | 196; 1,794 | not measurable |
| Excess of (write, edge) pairs: p50; p99; p99.9 | 12; 35; 59 | 29; 99; 196 | 39; 192; 339 | 40; not measurable |
| Time to visible everywhere p99 | 476 | 863 | 2,102 | not measurable |
| Write p99 | 21 | 1,067 | 44 | 19 |
| Bytes per invalidation; share of control messages | 4.35; 1.3% | 3.37; 0.9% | 3.39; 0.9% | 3.87; 4.0% |
| CPU load, median and busiest machine | 51%; 70% | 47%; 71% | 52%; 91% | 49%; 93% |
| Clock error on symmetric links; on any | 2.8; 49 | 6.2; 101 | 2.0; 102 | 6.1; 112 |
| Failed guards | none | writes; 170 probes | writes; 100 probes | **promises, reads, hits** |

![Distribution of the stale window at 312 edges](images/window.svg)

**The run on 1,000 machines failed.** Between 4 and 13 of its 30 regions lost their leases and refused
reads, so its three phases served 90%, 70% and 62% of them. No checked answer was stale or inconsistent, but
"one refetch" was violated 3,319 times. No storm, outage, churn or heal was run at that size. Killing 5% of
the edge machines of the 704-edge fleet violated "no coordinator" with 3 refusals.
[The journal](fleet.md) has the likely causes and their fixes, which no fleet has run yet.

The steps are in Benchmarking. The 312-edge runs, and the storms and heals on several machines, use:

```sh
# start
--shards 64 --regions 6 --edges-per-host 13 --cleartext-reads --fill-logs \
  --set mesh.broadcast.group_by_host=true --set mesh.broadcast.silence_ms=150
# run
-- --keys 80000000 --writes 250000 --reads 6000
```

Heaps are fixed and pretouched, and edges use ZGC. The larger fleets add the
settings for small hosts.

## Full size on one machine

64 origin processes, 300 edges in 6 processes, 80 million keys and 250,000 writes/s take about 24 of the 32 cores of one AMD EPYC
virtual machine, and 80 GB. To fit, it has **20 ms ticks, its stores on tmpfs**, cleartext client ports, and only 3,000 reads/s.
Write p99 is then 31 to 41 ms, so **every run fails the write guard**: these runs test the promises, and their speeds are only indicative.
The machine's speed varies. In runs marked **no spare CPU**, the steady load alone kept it 96% to 100% busy, and writes took seconds.

```sh
huge='-XX:+UseTransparentHugePages -XX:+AlwaysPreTouch'
bin/candor cluster up --data-dir "$TMPFS_DIR" --shards 64 --regions 3 --edges-per-region 100 --edges-per-process 50 \
  --round-trip 100ms --secure --fill-logs --origin-heap 320MiB --edge-heap 3GiB --edge-java-options="$huge -Xms3g" \
  --origin-java-options="$huge -XX:+UseSerialGC -Xms320m -Xmn48m -XX:MaxInlineLevel=5 -XX:FreqInlineSize=100 -XX:InlineSmallCode=1000" \
  --set http.tls=false --set http.threads=1 --set origin.block_cache=16MiB --set origin.tick_interval=20ms \
  --set mesh.broadcast.bundle_ms=20 --set mesh.broadcast.silence_ms=200
bin/candor bench SCENARIO --data-dir "$TMPFS_DIR" --keys 80000000 --writes 250000 --reads 3000 \
  --threads 4 --write-interval 5ms --poll-interval 20ms --history-size 1000000
```

Run the load for five minutes first. Until the JVMs have compiled their code, the machine is saturated and writes take seconds.

`outage --no-restart --probes 0` kills one process, which is half of a region. In one run at `c38f313`, no connected read was refused.

## Storms

312 edges on 58 machines, 22 of them for origins. Commit `730c980`, one run each. A storm's time is
measured for each origin machine and round.

| `bench storm` | `--storm-keys 3000000 --rounds 20` | `--storm-keys 30000000 --rounds 1` |
| --- | --- | --- |
| Until all keys are acknowledged | p50 910 ms, p99 951 ms, worst 1,125 ms | 4.9 s |
| Excess p50; p99 | 36; 276 ms | 4.1 s; over 5 s (4 probes) |
| Write p99; batch p99 | 43; 67 ms | 47; 3,465 ms |
| Connected reads served | 100% | 95.4% |
| Bytes per invalidation | 2.24 | 1.67 |
| Violations, including bodies sent twice to a region | 0; all guards pass | 0 |

A storm needs spare CPU. On the 40 machines of the steady run, the 3-million-key storm lapsed leases, served
97.1% of the reads, and violated "one refetch" 3 times. [One machine](#full-size-on-one-machine) has too little as well.
These runs there are of `84a9971`, with no spare CPU. Both had every key acknowledged and no violation, and recovered by themselves.
The fleet runs predate back-pressure and write priorities.

| Storm | Until all keys are acknowledged | Connected reads served |
| --- | --- | --- |
| 3 million keys, three times in 75 s | at most 6.4 s | all but one |
| 30 million keys, once in 120 s | 56 s; 0.7% of the single-key writes failed | 99.82% |

## Heals

Each value is one run. All but the last row cut off one region of three [on one machine](#full-size-on-one-machine).

| `bench heal` | Commit | Last edge serves | Repair bytes, busiest edge | Violations |
| --- | --- | --- | --- | --- |
| `--partition 20m`: 300 million writes | `5ff9804` | **4.6 s** (median 3.9 s) | 12.6 MB | 0 |
| `--partition 130s --uniform-writes --probes 0`: a gap of similar size | `5293594` | 1.7 s | 12.2 MB | 0 |
| The same with no spare CPU | `2b70295` | 4.2 s | 12.1 MB | 0 |
| `--partition 60s --storm-keys 3000000 --probes 0`, after a restart of every process and 240 s of load | `a8ff7c1` | 4.3, 4.9, 3.6 s | 3.9, 4.2, 3.9 MB | 0, 0, 0 |
| The same with no spare CPU, after 150 s of load | `84a9971`, `2b70295` | 5.2, 7.0 s | 4.0, 4.1 MB | 0, 0 |
| The same, after 50 s of load and its backlog | `2b70295` | 8.2 s | 3.6 MB | 0 |
| With no spare CPU, in a cluster's second storm | `84a9971` | 5.6 s | 3.9 MB | 0 |
| 312 edges on 58 machines: 2 regions of 6 for 16 s, during storms | before `f688032` | 1.1 s | 3.7 MB | 0 |

In the first row, all unchanged keys stayed cached, every connected read was served, and refusals took 7 ms at p99. Its probes
compete with the heal for CPU, and 453 of the 500 were unmeasured at some edge, so it has no excess. In the last row, the excess p99
elsewhere was 103 ms, from only 200 probes.

The first storm after a restart is the worst case, because 70 JVMs then compile its code. **On one machine, the storm waits for the heal**:
the origins defer its batches, the client retries thousands of them, and it takes 26 to 29 s instead of 6 to 7.
[The journal](heal.md) has every run.

## Churn

| `bench churn` | Joins | Listening to serving: median; worst | Connected reads served | Excess p99 | Failed guards |
| --- | --- | --- | --- | --- | --- |
| `--departures 3000 --duration 120s` at [full size](#full-size-on-one-machine); an edge restarts inside a running JVM | 100 | 0.27; 0.68 s | 100% | 72 ms | write p99 |
| The same with no spare CPU | 100 | 0.88; 1.81 s | none refused | 237 ms | write p99; writes acknowledged |
| `--processes --departures 600 --duration 40s` on the [16-edge cluster](#the-window-while-a-gateway-or-relay-fails); each is a new JVM; three runs | 21 | 0.23 to 0.25; 0.43 s | 100% | 17 to 22 ms | none |

Commits `5ff9804`, `84a9971` and `f4164bc`, in that order. No promise was violated. At full size, an edge received 3.27 and 3.18 B per invalidation.

## The window under loss, beside NATS

Excess p99 in ms, of every run. The targets at 1% loss are 50 ms and half of NATS's; both are met.

| Load | Path | 0.1% loss | 1% loss | 5% loss |
| --- | --- | --- | --- | --- |
| steady | Candor, datagrams (default) | 18, 16, 19 | 28†, 32, 21 | 22, 36, 22 |
| steady | Candor, `wan_repeats=2` | 17, 20, 18 | 21†, 17, 19 | 18, 21, 22 |
| steady | Candor, TCP to two gateways | 23, 37, 26 | 186†, 179, 178 | 307, 278, 256 |
| steady | Candor, TCP to one gateway | 187, 156, 189 | 232†, 235, 229 | 418, 414, 409 |
| steady | NATS | 200 | 213, 346, 287 | 486, 544, 633 |
| storm | Candor, datagrams (default) | 19, 37, 18 | 40, 29, 20 | 42, 57, 36 |
| storm | Candor, `wan_repeats=2` | 19, 20, 18 | 20, 18, 16 | 19, 22, 27 |
| storm | Candor, TCP to two gateways | 21†, 91†, 19 | 136†, 185†, 163 | 226, 272†, 291 |
| storm | Candor, TCP to one gateway | 184, 174, 234 | 241†, 254, 229 | 389, 399, 370 |
| storm | NATS | 188 | 446, 595, 214 | 1479, 616 |

† A guard failed, so the run does not count. Five NATS runs are missing: four were spoiled by a bug
in the benchmark's collector, and one was not finished.

![Distribution of the excess at 1% loss](images/excess-under-loss.svg)

The plot is `candor bench plot` of one steady run each at 1% loss: datagrams, TCP to one gateway, and NATS.

Each row had two virtual machines (AMD EPYC, 4 cores; NATS 2 cores) with a 200 ms round trip, packet
loss in each direction, MTU 1,500, BBR and TLS, and all rows ran at the same time. Their traffic passes
through a user-space tunnel, and their speeds vary. One machine had 4 shards and the other 8 edges:
2,000 writes/s, and storms of 40,000 keys in 900 ms. Commit 0b557af.

NATS 2.9.10 has one server per region, one batch per shard every 10 ms, and raised limits. It is
timed when a subscriber receives a batch, with no cache or polling, which favours it. Its subscribers
received 15 to 19 B per key.

```sh
# on both machines, after 'candor fleet up --shards 4 --edges-per-host 8'
candor bench --data-dir DIR --keys 200000 --uniform-writes --writes 2000 --reads 500 --warm-up 12s --duration 20s --probes 1000
candor bench nats --data-dir DIR --keys 200000 --writes 2000 --warm-up 6s --duration 20s
# storms: 'bench storm' and 'bench nats', with --storm-keys 40000 --rounds 3 --period 6s
```

## The window while a gateway or relay fails

One 32-core virtual machine, TLS, 100 ms round trip, 16 edge processes in 2 regions with
`fanout=2`, 4 shards at the full rate per shard (15,625 writes/s, as many reads). No promise was violated.

| Event, 5 times in a run | Commit | Excess p99, ms (target 100) | Guards |
| --- | --- | --- | --- |
| Gateway killed, three runs | `f4164bc` | 35, 70, 53 | All passed |
| Relay killed, on a busy host | `f5b5689` | 71 | Failed: probe write p99 27 ms |
| Gateway paused for 2 s; 10 edges and 2,000 writes/s on a busy host | `7c5211e` | 71 | Failed: 97.4% of reads served, write p99 29 ms |

In so small a region the paused edge also owns keys. Their misses wait for it rather than fetch twice, or are refused.
The old value is dropped in time, but the new one takes 2.3 s at p99 to be visible everywhere.

```sh
candor cluster up --data-dir DIR --secure --fill-logs --regions 2 --edges-per-region 8 --shards 4 --origin-regions 2 --round-trip 100ms --set mesh.broadcast.fanout=2
candor bench failover --data-dir DIR --keys 500000 --writes 15625 --warm-up 30s --period 8s [--duty relay] [--pause]
```

## Storms, heals and region size (simulated)

64 shards, 80 million keys, 250,000 writes/s, one seed.

| Edges in the region | B per invalidation, with packet headers (target 4) | Messages/s | Mesh state of the mean edge (target 32 MB) | Excess p99, ms |
| --- | --- | --- | --- | --- |
| 100 | 3.49 | 396 | 2.2 | 13.0 |
| 333 | 3.38 | 302 | 2.3 | 14.1 |
| 1,333 | 3.35 | 272 | 2.6 | 19.2 |

`candor simulate window --edges N --regions 1 --heap --probes 100`

| Scenario, at 250 Mbit/s per machine | Result | Target |
| --- | --- | --- |
| 3 million keys in 900 ms, 100 edges | Excess p99 21 ms; no lease lapses | 300 ms |
| The same keys in one tick | 429 ms (211 with `stripes=4`); no lease lapses | 300 ms |
| 30 million keys in 900 ms, 30 edges | Leases lapse, and are back after 2.1 s | Costs time only |
| Heal of 300 million writes, 4 regions of 13 edges, fanout 3, 1% loss, 1 Gbit/s | Leases back in 0.53 s; at most 2.3 MB per edge; 14 ms elsewhere | 2 s; 12 MB; 100 ms |
| Heal of 55 million writes, the largest gap in bytes | 0.84 s; 11.9 MB at the busiest edge, with parity; 14 ms | The same |
| The same with `--byte-ns 150` | 2.9 s; 12.1 MB | Both missed |
| The same with `--byte-ns 250` | 3.0 s; 10.1 MB | 2 s: missed |

`candor simulate overlay --mbit 250 --loss-percent 1 --scenario storm|heal`. The heals assume that
an origin finds the changed keys in 20 ms. They are from commit `c38f313`, and the storms from before `f688032`.

## The cost of following the stream

`candor bench stream --edges 14 --separate-edges 4 --warm-up 40s --duration 15s`: real edge processes,
TLS, 64 shards, 250,000 invalidations/s, a million objects. Process CPU time on an otherwise idle 32-core AMD EPYC
virtual machine; three runs.

| Edge | Commit | Share of a core (target 5%) | B per invalidation (target 4) |
| --- | --- | --- | --- |
| Leaf | `7916701` | 6.5% to 9.0%: missed | 3.16, of which a third is metadata |
| Gateway, four per region | `cac0089` | 14% to 19% | 7.1 |

The bytes exclude TCP/IP headers. The mean edge is under 4 B from about 20 edges a region.
[The journal](mesh-tuning.md) has the profile and the roofline.

## Cache hits

```sh
bin/candor bench serving --seconds 1 --cores 1 --rounds 5    # needs wrk, nginx and varnish
bin/candor bench serving --seconds 1 --cores 4 --rounds 3
```

One otherwise idle virtual machine with 32 AMD EPYC cores, loopback, commit `05bb4a2`. Candor, nginx
1.22's cache and Varnish 7.1 alternate on the same cores. wrk reads 1,000 keys without pipelining.
Candor's mesh uses TLS in every row. Cells are the median and range of the rounds, in thousands of
hits a second. The roofline is a server that sends a fixed reply. The targets, for 1 KiB, are 1.5x
nginx and 2x Varnish.

| cores, body | Candor | nginx | Varnish | roofline | x nginx | x Varnish | p99 in ms at 10,000 reads/s a core: Candor, nginx, Varnish |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1, 100 B | 70 (45–89) | 45 (41–52) | 26 (21–30) | 92 | 1.56 | 2.7 | 1.8, 0.5, 0.8 |
| **1, 1 KiB** | 70 (60–75) | 43 (36–51) | 24 (23–31) | 97 | **1.62** | **2.9** | 3.2, 1.5, 1.4 |
| 1, 50 KB | 29 (26–40) | 28 (24–33) | 19 (16–22) | 48 | 1.06 | 1.5 | 1.2, 0.6, 0.8 |
| 4, 100 B | 264 (211–264) | 149 (147–158) | 101 (82–102) | 295 | 1.77 | 2.6 | 0.6, 0.7, 0.7 |
| **4, 1 KiB** | 249 (238–261) | 163 (128–165) | 94 (89–107) | 317 | **1.53** | **2.6** | 0.9, 0.7, 0.8 |
| 4, 50 KB | 110 (108–124) | 91 (81–94) | 68 (67–71) | 145 | 1.21 | 1.6 | 56, 3.1, 25 |
| 1, 1 KiB, `--writes 250000` (4 shards) | 68 (63–90) | 49 (46–61) | 29 (27–34) | | 1.39 | 2.3 | 3.4, 2.9, 2.3 |
| 1, 1 KiB, `--security tls` | 50 (48–56) | 21 (20–22) | no TLS | | 2.43 | | 5.0, 1.0 |
| 1, 1 KiB, `--security jwt` | 42 (36–53) | 22 (20–26) | no TLS | | 1.94 | | 5.2, 0.6 |

Only Candor follows the writes and checks the JWTs. Its median latency, 0.15 to 0.26 ms, is the lowest
in every row. **Missed:** 1.5x nginx while the same core follows the stream; 2x nginx in cleartext, which
is about the roofline; and a p99 no worse than the peers' ([journal](hit-path.md)).
The p99 varies widely: a second `--security tls` run, at `f3bd523`, gave 0.63 ms against nginx's 0.60 ms.

`bin/candor bench serving --memory --sizes 100 --keys 200000` measures **293 B** of live heap per object
above its body, key included (target 300 B; one run). Varnish's resident memory grows by 1,035 B.

## Other requests

`bin/candor bench latency --samples 100`, once, on the same machine and commit, against a new
`cluster up --secure --regions 1 --shards 4`. Requests run one at a time, before the JIT has warmed up.

| request | p50, ms | p99, ms |
| --- | --- | --- |
| GET: hit; miss | 0.5; 6.0 | 3.0; 14 |
| snapshot of 2 keys: hits; misses | 0.8; 7.4 | 6.7; 21 |
| snapshot of 200 keys: hits; misses | 1.3; 9.3 | 7.1; 22 |
| PUT | 8.2 | 13 |
| batch of 100 keys: one shard; all shards | 8.8; 14 | 20; 23 |
| batch of 10,000 keys: one shard; all shards | 38; 45 | 95; 65 |
| Java client: hit; miss; put; put and get | 1.1; 4.0; 9.9; 16 | 7.6; 13; 19; 33 |

`candor get`, `put` and `status` take 0.9 to 1.1 s with TLS. A killed origin is ready again in 3.1 s, and an
edge in 5.5 s, of which 3 s are its warm-up (three runs each). That cluster starts in 4.1 s.

## Against the baseline commit

24 edges in 3 regions, 8 shards, a 100 ms round trip, and 30,000 writes and reads a second, on the same
machine, which that keeps 71% to 81% busy. The versions ran alternately;
[the journal](baseline.md) has the commands.

| three runs each, without TLS | baseline `dfe8da0` | `c38f313` |
| --- | --- | --- |
| **excess p99, ms** (target 25) | 27.3\*, 25.8, 29.6\* | 25.3, 21.6, 21.5 |
| excess p50, ms | 7.5, 7.1, 6.9 | 11.0, 10.9, 10.8 |
| stale window p99, ms | 75, 74, 73 | 75, 72, 70 |
| time to visible everywhere p99, ms | 190, 187, 181 | 178, 174, 174 |
| write p99, ms (guard 25) | 25.2, 24.6, 25.8 | 17.4, 16.7, 15.8 |
| mesh bytes per invalidation | 6.7, 6.7, 6.7 | 5.8, 5.8, 5.8 |

\* The write guard failed. No run violated a promise. The median excess is 4 ms worse than the baseline's.
This is the only one of three such sets that had a quiet host. In the other two, the excess p99 was 30 to 267 ms, against the
baseline's 28 to 233, and one run of `c38f313` served only 87% of its reads, for an unknown reason.
On a quiet host, `2b70295` has an excess p99 of 20.3, 21.5 and 22.1 ms, and passes every guard.

## Simulated fleet

All figures in this section are simulated (simulator.md), from one seed. The window comes from
`candor simulate window --edges N --regions 30 --duration 1s`: 64 shards, 250,000 writes/s, 1% loss, 500 probes, a core per
edge. Times are in ms.

| Machines | Edges | Window p99 | Excess p99 | Excess p99 of (write, edge) pairs | p99.9 of pairs | Bytes per invalidation |
| --- | --- | --- | --- | --- | --- | --- |
| quiet (assumed: 10 us a wake-up, a 2 ms pause every 5 s) | 1,000 | 146 | 21.5 | 11.8 | 19.4 | 3.85 |
| | 40,000 | 149 | 25.5 | 13.5 | 18.3 | 3.39 |
| fitted to the real 312-edge run (70 us a wake-up, twelve 6.5 ms pauses a second) | 1,000 | 193 | 77.9 | 35.9 | 54.5 | 3.84 |
| | 40,000 | 225 | 106.1 | 42.6 | 59.3 | 3.37 |

On quiet machines the excess grows by 3.9 ms (target: 15). With the fitted pauses it grows by 28 ms, a **miss**: the last of
40,000 machines is nearly always in a long pause. The fitted rows add `--wake-up-ns 70000 --message-ns 45000 --byte-ns 45 --pause-ms 6.5 --pause-rate 12`.

![Window against fleet size](images/window-by-fleet-size.svg)

The lines are the fitted rows (`candor bench plot --by-fleet-size`). The real runs of 704 and 1,336 edges were mostly on one-core VMs and failed guards.

**The simulator missed its 20% prediction target.** Fitted to real runs of 312 and 704 edges, it predicted a window p99 of 735 ms and a pair
excess p99 of 95 ms for 1,336 edges on one-core VMs; they were 1,894 and 192 ms ([journal](simulated-fleet.md)).

| Figure | Simulated | Target | `candor simulate ...` |
| --- | --- | --- | --- |
| Mesh state before and after 100,000 joins and leaves, 100 edges, 16 shards | mean 2.9 and 3.3 MB; a gateway 13.4 and 11.0 MB | 32 MB, flat | `window --edges 100 --regions 1 --shards 16 --heap --churn 50000` |
| Bytes per invalidation in the same runs | 2.67 and 2.67 | 4, flat | |
| The same two figures at 1,333 edges, without churn | 3.1 MB, a gateway 9.1 MB; 2.58 B | flat | `window --edges 1333 --regions 1 --shards 16 --heap` |
| Mesh state at 64 shards, with full history | mean 4.6 MB; a gateway 22.6 MB | 32 MB | `window --edges 40 --regions 1 --heap --duration 30s` |
| 10,000 fault scenarios, 52 million operations | all pass | all pass | `--seeds 10000` |
| Start of 1,333 edges, ten to a core, first packets up to 3 s late | 13.7 s | | `startup --idle-delay 3s` |
| 5% of those machines crash | out of every view in 5.5 s; no other lease lapses | | |
| Three hot keys, 1,333 edges, 200,000 reads/s | read p99 9.1 ms; busiest edge 16% of a core | 20 ms | see [journal](hot-keys.md) |
| Hot keys at 1% loss | read p99 189 ms | 20 ms: **missed** under loss | `hot-keys --loss-percent 1` |

## Hot keys

`candor bench hot-keys --warm-up 10s --duration 12s` on `candor cluster up --regions 2 --shards 2 --round-trip 200ms`: real
processes on one 32-core AMD EPYC, no loss, 20 keys written in every tick, 2,000 reads/s, three alternating runs. No read failed.

| | Read p50, ms | Read p99 (target: 20) | Snapshot p99 | kB/s from origins |
| --- | --- | --- | --- | --- |
| push (default) | 1.1, 1.1, 1.6 | 8.8, 9.0, 14.3 | 6.0, 7.5, 20.5 | 414, 414, 411 |
| refetch (`edge.hot_key_push=false`) | 101, 102, 103 | 205, 204, 207 | 409, 408, 414 | 325, 327, 325 |
| push, each key replaced after 60 s (`--key-lifetime 60s`) | 1.1, 1.3, 1.4 | 10.3, 11.1, 12.3 | 307, 216, 309 | 416, 416, 415 |

## Replicated origins

One shard and 4 edges in 2 regions 100 ms apart, with TLS, on one 32-core AMD EPYC machine. The replicas
share its disk and have no delay between them. No run violated a promise.

```sh
bin/candor cluster up --data-dir D --shards 1 --replicas 3 --regions 2 --edges-per-region 2 --round-trip 100ms --secure
bin/candor bench --data-dir D --threads 2 --keys 1250000 --writes 20000 --reads 3900 --warm-up 15s
bin/candor bench leader-loss --data-dir D --threads 2 --writes 3900 --probes 0 --rounds 8 --period 6s
```

| 20,000 single writes/s, three runs of 30 s | 3 replicas | 1 replica | Target |
| --- | --- | --- | --- |
| write p99 | 22.9, 17.7, 20.8 ms | 16.5, 16.0, 16.0 ms | 25 ms |
| stale window p50 | 51.2 ms | 51.2 to 51.3 ms | |
| stale window p99 | 52.8, 52.5, 53.8 ms | 54.1, 54.9, 54.6 ms | |

Replication adds nothing measurable to the stale window, because it ends before the acknowledgement. The
single-copy runs shared the machine with the failover runs below.

| 24 failovers: 9 kills, 9 pauses, 6 cuts | Best | Worst | Target |
| --- | --- | --- | --- |
| until a write is acknowledged | 308 ms | 723 ms | 1 s |
| until every edge serves that write | 469 ms | **1,011 ms** (23 of 24 within 1 s) | 1 s |

No read was refused during these failovers.

Ten minutes at 20,000 writes/s (12 million writes) on an 8-core VM had no election. Its write p99 was
34 ms, with a larger log preallocation than today's; that run has not been repeated.

A wiped replica with 1.25 million keys was current again 10 s after its start, under 3,900 writes/s (each
of three in turn, busy shared machine).

## Cost of an origin

One TLS origin with 1.25 million keys and 3 regions, on AMD EPYC VMs, with edges and load generator on
other cores.

| Figure | Value | Target |
| --- | --- | --- |
| CPU at 3,900 writes/s and 2,000 edge reads/s (one run) | 0.58 core | |
| resident memory with `-Xmx1g` | 0.85 GB | |
| storm of 47,000 keys sent over 900 ms, 2 cores, warm: all acknowledged, worst of 15 | 920 ms | 1 s |
| write p99 and batch p99 in those runs | 28 to 37 ms; 41 to 65 ms | 100 ms |
| the same storm in a process's first 30 s | up to 1.4 s | 1 s |
| the same storm on 1 core | up to 2.2 s | 1 s |

On a busy shared machine: a storm of 470,000 keys on 3 replicas took 5 to 7 s with no refusal and at most
1.2 GB resident. With a 256 MiB heap and 15,000-key batches, 46% of its keys were refused with 503 and the
origin stayed up. Loading all 1.5 million changed IDs from the store takes 44 to 108 ms
(`dev.candor.bench.store.StoreBenchmark DIR 1250000`).

## Page hits

A hit on a rendered page with two inputs, beside a hit on a stored key: 1 KiB bodies, one core of a 32-core AMD EPYC virtual machine, loopback. The target is within 10%. Each row is one run, with the median and range of 9 alternating rounds.

```sh
candor bench serving --servers candor,pages --cores 1 --sizes 1024 --rounds 9 --seconds 1 --latency-rate 0
```

| stored key, hits/s | page, hits/s | page is slower by |
| --- | --- | --- |
| 76,100 (57,300 to 84,500) | 70,000 (48,600 to 78,700) | 8.0% |
| 81,900 (70,500 to 95,800) | 78,600 (66,600 to 87,600) | 4.1% |
| 80,300 (43,000 to 90,600) | 78,900 (67,100 to 85,600) | 1.8% |

A hit checks each input and tag, so a page with many more of them costs more.

## PostgreSQL as the source

The commands are in postgres.md. PostgreSQL 18 with `fsync` on, pgbench, one origin and three edges shared a 32-core AMD EPYC machine with other jobs (load average 20 to 105). The table has 1.25 million rows of about 150 B, and each transaction updates 10. Figures are the median and range of seven runs.

| Figure | Target | Measured |
| --- | --- | --- |
| Row changes followed by one shard, with 20,000/s offered | 20,000/s | 19,945/s (19,813 to 20,127) |
| p99 window from COMMIT, less that from an HTTP write in the same run | 15 ms | **missed:** 16.1 ms (10.9 to 21.9); three runs were within it |
| p99 window from COMMIT; from an HTTP write | | 41.5 ms (18.9 to 61.0); 22.8 ms (8.0 to 46.2) |
| Highest lease age during a 47,000-row UPDATE on top of that load, 21 UPDATEs | below 900 ms | 466 ms (298 to 666) |
| Cluster start with the first snapshot | | 13.9 s (10.2 to 16.6) |

A window ends when every edge has returned the new body; a run has 398 to 573 probes of each kind. The floor of the added window is one tick (10 ms) plus one store commit. These edges have no network delay; a distant edge adds its round trip to the lease age.

The figures depend on free CPU time. With one row per transaction, at a load average of 28 to 114, the shard followed 19,167 to 19,978 changes/s and added 33 to 56 ms. In two runs with 5 ms ticks at a load average of 45 to 114, three of six large UPDATEs lapsed the lease (up to 1,370 ms).

| Audit: pgbench on 4 shards, SIGKILL of leaders and databases | Crashes | Writes | With a dependency on another shard | Reads | Connected reads served | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| 1 replica | 30 | 441,522 | 12,802 | 134,586 | 100% | 0 |
| 3 replicas (`-Dpostgres.faults=18 -Dpostgres.seed=2 -Dpostgres.cluster=--replicas=3`) | 18 | 474,631 | 13,285 | 72,071 | 99.47% | 0 |

## Rolling restart

Target: no violation, and no failed read on a ready edge. Defaults, TLS, 6 edges in 2 regions 100 ms apart, 3 replicas,
5,000 operations/s, on one 32-core machine shared with other work. No run violated a promise.

| Load average | Reads on ready edges | Failed |
| --- | --- | --- |
| 33 to 53 | 374,612; 338,933; 317,224 | 0; 0; 0 |
| 77 to 108 | 510,591; 634,809; 581,661 | 0; 26; 393 |

`RollingRestartIT` with `-Daudit.rate=5000 -Daudit.cluster='--secure --regions 2 --edges-per-region 3 --shards 1 --replicas 3 --round-trip 100ms'`

## Fault audit

The target is 10 million client operations under faults on real processes, with no violation. Two runs
of the long form, side by side on a shared and overloaded 32-core machine,
had 12,165,128 at commit `2b70295`.

| `audit.cluster` | `audit.rate`, `seed`, `rounds` | Operations | Faults | Connected reads served | Violations |
| --- | --- | --- | --- | --- | --- |
| `--shards 2 --replicas 3 --edges-per-region 2 --secure` | 12000, 41, 1 | 4,430,265 | 42 | 99.565% | 0 |
| `--shards 3 --edges-per-region 2` | 12000, 42, 2 | 7,734,863 | 72 | 99.878% | 0 |

Both also had `--origin-heap 768MiB --edge-heap 512MiB`. Both miss 99.9%.
A run of an earlier commit on ten machines added power loss and clock
steps: 1,330,694 operations, 99.919% served, no violation. The
[journal](audit.md#the-final-audit) lists every run with its commit, the failed ones included.

## Many edges on small hosts

Benchmark fleets put several edges on one core. One core carries 7 at 250,000 writes/s; 10 saturate it.
These mesh settings trade latency for fewer packets:

```yaml
mesh:
  broadcast:
    group_by_host: true
    fanout: 16
    bundle_ms: 30
    silence_ms: 250
    renew_ms: 400
    wan_repeats: 0
```

The JVM options `-XX:MaxInlineLevel=5 -XX:FreqInlineSize=100 -XX:InlineSmallCode=1000` shorten the time for
which the compiler competes with the edges. Seeds with 70 MB of heap per edge failed.
