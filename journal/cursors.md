# Cursors, following and reserves

A region could not route around slow gateways, because every fallback came from the top of one ranking
([slow-gateways.md](slow-gateways.md)). A parent also guessed what its child had, so each slow case had gained a timeout.

All figures are **simulated**, one run each: `candor simulate overlay --regions 4 --loss-percent 1 --scenario ...`.

## The simulator came first

It now models the receivers' socket buffers, never drops TCP messages at a full receiver, and charges CPU time for handshakes and
merges. The old protocol then failed two of its own tests. "Old" below is that protocol on this model.

## Results

| Scenario | Old | New |
| --- | --- | --- |
| `steady`: excess p99; bytes per invalidation | 16 ms; 3.95 | 15 ms; 3.96 |
| `kill-gateway`: highest excess | 103 ms | 97 ms |
| `storm`: excess p99 | 120 ms | 80 ms |
| `slow`, top two levels of 60 edges 200 times slower: highest lease age elsewhere | 8,108 ms | 711 ms |
| `pauses` of 1.5 s at the same edges | 3,129 ms | 663 ms |
| `slow`, one region of 1,333 edges, 16 shards | not run | 548 ms |
| `heal --mbit 250`, a gap of 2 MB | 570 ms | 480 ms |
| `heal --byte-ns 150` | 910 ms | 1,090 ms |

These runs had a window of 256 KiB and no storm rule. Cursors, following and reserves were built together, so their own gains are unknown.

## Choices

- **Reserves spread their stream through a second ranking.** With uniform peers, a reserve can be nobody's peer.
- **Pushes name the rank of their source.** Otherwise a reserve sees its parent catch up through the reserve itself, and stops.
- **The parent stays subscribed** during a failover, so its recovery is judged under load. The hold time doubles with each relapse.
- **No coarser tiers.** About 20 s of unmerged deltas fit a relay's memory, and need no merging in advance.
- **Both gateways fetch a long gap.** That saves a hop, and the origin reads its store once for both.

## A storm on starved edges collapsed

`--regions 1 --scenario storm --byte-ns 300 --storm-ticks 100 --seconds 10`. We had deleted storm detection, and assumed that a small window helps.

| Variant | Excess p99 | Every lease is back after |
| --- | --- | --- |
| Old, without its batch throttle, which this simulation lacks | 3.0 s | 6.7 s |
| Window of 256 KiB | 10.4 s | over 10 s |
| and merging only large backlogs | 10.5 s | over 10 s |
| 256 KiB, and the storm rule: lag gets 4 s | 10.6 s | over 10 s |
| 1 MiB, storm rule | 8.2 s | over 10 s |
| 4 MiB | 6.8 s | over 10 s |
| **4 MiB, storm rule** | 3.2 s | 7.5 s |

Both changes are needed. Our explanation is that children at different cursors each cost their parent a merge, and that followers add second streams.
The price: socket buffers now fill before the window does, so a paused leaf again has up to 2 s of stream to read.
Ignoring digests after a local stall changed almost nothing here (2,155 and 2,167 failovers).

## A heal on slow edges

`DisseminationTest.slowEdgesReceiveALongGapOnce` has a gap of 624 KB.

| Wait before following a peer | With a standing request at the parent | Requested after the first live delta |
| --- | --- | --- |
| 0.45 s | over 13 s; 1.9 MB | 12.1 s; 1.6 MB |
| 2 s | 12.1 s; 1.9 MB | 11.2 s; 1.5 MB |
| 4 s | 12.1 s; 1.9 MB | **9.5 s; 0.87 MB** |

The standing request was meant to save a round trip at each level.

## The stream's thread

| Option | Verdict |
| --- | --- |
| Apply deltas on the stream thread, under a lock | A read that holds the lock delays relaying |
| Sockets of its own for each thread | Fewest hand-offs, but needs a second port or connections that change threads. Not built |
| **The stream thread owns the sockets and its own positions, and queues deltas for the cache's thread** | No lock, and no race between a fill and a delta |

Each fill message now changes threads once at each end, and is still encrypted on the stream thread. An edge's own lease advances only when its cache's
thread runs. Neither cost has been measured, nor has the lease age below a gateway that is flooded with misses.

## The tail on real machines

15 edges on 2-core machines in three regions, 16 shards of one replica, 32,000 writes/s, 260 reads/s an edge, 1% loss. A temporary
trace recorded each delta at its origin, at the edge's socket and at its cache. One run each; both failed the write guard in some scenarios.

Above each link's minimum, a delta took 3 ms to a gateway and 7 ms to a child at the median, and 0.1 ms more to the cache. Most pairs above
40 ms coincided with a stall of the edge or its parent: G1 pauses of 30 to 140 ms, or ZGC touching new memory. We had suspected
acknowledgements and timers, but a leaf got 200 of its 1,800 packets a second from the stream.

| Excess p99, ms | G1, 10 ms bundles (one region in three had ZGC) | ZGC, 5 ms bundles, less inlining, warm-up |
| --- | --- | --- |
| From ready | 193 | 33 |
| Warm | 162 | 20 |
| Storm of 750,000 keys, by region | 916, 212, 836 | 35, 27; 261 in the region with default inlining, which also had a slow machine |

Bundling alone, on the 24 local edges of [the baseline](baseline.md), one run each: excess p50 and p99 were 10.8 and 16.5 ms with 10 ms
bundles, and 5.6 and 10.4 with 4 ms. From 10 to 5 ms, a leaf went from 12.4% to 13.5% of a core, and a gateway from 19% to 25%.
A second eager parent was not built: a stalled parent is itself the last edge, so it would not lower the maximum.

| Alternately, 24 local edges | `43a08f9` | `43ae447` |
| --- | --- | --- |
| Excess p99, ms (target 15) | 191\*, 37.3\*, 22.5 | 21.5\*, 11.9, 11.0 |
| Excess p50, ms | 45, 15.3, 11.7 | 6.9, 6.5, 6.5 |
| `bench stream`, side by side, one run: % of a core (target 5) | leaves 7.4, 7.5; gateway 18 | relays with one child 14.2, 15.3; gateway 26 |

\* The write guard failed, and the virtual machine waited over 100 CPU seconds for its host.

**Following the stream became dearer.** The second thread, ZGC and the shorter bundles all add to it, and we did not separate them.
In a leaf's profile the residency filter has 22%, the encoding of its log 6%, and TLS 5%. [The roofline](mesh-tuning.md#roofline) is 5.4%.

## Three failovers that did not happen

| Case | How we found it | Fix |
| --- | --- | --- |
| With two thirds of a region paused, the next live reserve waited for its rank's turn, or a few edges knew only each other | The test passed by its seed. With random probes alone, 25 of 100 seeds lapsed a lease | The rank is scaled by the share of peers that answer, and a lagging edge probes random members. Counting dials as silence sent a starting region to the origins |
| An edge that stalls often ignored every digest, and stayed with its paused parent | One saturated edge of 96 on the fleet; reproduced in the simulator | Digests count once the parent is silent |
| An edge heard neither its peers nor one origin, so it never looked for a detour | 3 of 10,000 seeds | It acts as a reserve |

## Floods and heals on real processes

| Misses flood a gateway, 8 edges on 8 cores, two runs | `43a08f9` | `43ae447` |
| --- | --- | --- |
| Requests a second | 9,300; 9,000 | 18,600; 14,800 |
| Rise of its children's lease age, p50 | 23; 23 ms | 3; 2 ms |
| The same, p99 | 70; 49 ms | 6; 7 ms |
| Failovers in the region in 10 s | 22; 18 | 2; 6 |

64 shards, 80 million keys and 250,000 uniform writes a second, with 7 edges cut off for 104 s, which changes about 28% of the keys: the last
edge served after 1.48 s, and the busiest received 14.1 MB of repairs (target 12). A 20-minute partition was not run.

**A heal during storms failed.** Four storms of 3 million keys, 3 s apart, left 2,164 violations of convergence, and 60% of the connected
reads served. The connected region had only two 2-core edges, so each was a gateway of both stripes. The logs were not kept.

## Fewer packets through the gateways

A gateway's packets are the roofline of [the reference fleet](fleet.md#the-reference-fleet). Five changes were measured only together:

- The gateways of a stripe no longer copy the live stream to each other. Each is the other's standby, and repairs its gaps.
- Replicas that do not lead are renewed in one round of three.
- A gateway gets only as many children as two levels need.
- An origin publishes each dependency once an epoch. That is safe because a joining edge raises its floor to its first tick.
- A leaf keeps its log as objects, without encoding it.

One region of 24 two-core edges, 64 shards of one replica, 250,000 writes and 6,250 reads a second. One run each, **on different machines**, and the first had heavy CPU steal.

| | `7728ee8` | With the changes |
| --- | --- | --- |
| Excess p50; p99, ms (target 50) | 20; 155 | 16.1; 60.8 |
| Bytes per invalidation (target 4) | 4.6 | 3.81 |
| 5% of the edges paused: excess p99 (target 100); served | | 101 ms; 99.977% |

The last edge was the one with about 40% CPU steal. Two more attempts were dropped: a short EEVDF time slice for the stream's thread gained nothing,
and 3 ms bundles gained 1 ms for 4% more CPU. Not built: one primary gateway for each shard, which would halve a gateway's packets and add a hop for half of the shards.

## Heals on separate machines

64 shards of one replica on six 8-core machines, 80 million keys, 250,000 writes/s, 260 reads/s an edge, 1% loss. Seven 2-core edges are cut off,
200 to 250 ms from most origins, and two stay connected. Every run with a report failed the write guard.

### During four storms

Three changes address the collapse: a gateway with a standing queue gets merged pushes, the window between regions is also a time, and a gateway
no longer waits for a gap that the other gateway lacks too. Their own gains were not measured. Uniform writes, one run a row:

| Build | Partition | Last edge serves | Violations of convergence; of no coordinator | Slowest storm |
| --- | --- | --- | --- | --- |
| Before | | | 2,164 | |
| These changes and the packet cuts | 61 s | no report: the collector's 1 GiB heap overflowed | 2; 2 | |
| The same | 43 s | 2.3 s | 0; 8 | 9.0 s |
| A slow owner keeps its slot (`08fe119`) | 46 s | 4.2 s | 0; 11 | 14.8 s |
| A flush every 10 ms, since reverted (`1048f9a`) | 46 s | 5.3 s | 0; 0 | 17.9 s |
| Gaps count as a storm (`247375b` and that change) | 27 s | 2.4 s | 0; **5** | 9.2 s |

Nothing slows the writers. The storms are slow because 48 cores of origins are saturated, so they are also weaker than one of 3 million keys in 1 s.

**The connected region of two edges still breaks a promise.** Every violation that the reports list is a read there that was refused after about 2 s, and the edges' counters name timeouts.
In the last run they began with the first storm, 3.6 s before the heal. Each of those edges is the gateway of both stripes, receives 10,000 to 16,000 packets
a second, and often had under 10% of its two cores idle in the storms. Their leases were live in every sample, 2 s apart. Most refusals coincide with takeovers of most slots.
A larger connected region was not run.

In the fifth row a saturated gateway became a reserve of the other stripe, overflowed its socket, and received 27 MB. The simulator showed a related
cause: a parent that relays gaps is late with the shards that have healed, so its children fail over and fetch the gaps again. **Simulated**, four seeds each:
`--regions 4 --edges-per-region 7 --scenario heal --missed-writes 45000000 --loss-percent 1 --mbit 250`.

| `--byte-ns` | Variant | Last edge, s | Repair at the busiest, MB | Failovers |
| --- | --- | --- | --- | --- |
| 80 | Before | 2.4 to 2.7 | 13.4 to 15.4 | 24 to 46 |
| 80 | **A long gap counts as a storm** | 2.4 to 2.5 | 13.3 to 13.6 | 2 to 6 |
| 150 | Before | 4.7 to 5.5 | 15.3 to 18.9 | 14 to 23 |
| 150 | **A long gap counts as a storm** | 4.5 to 4.6 | 14.4 to 15.9 | 7 to 10 |

Also making reserves wait 4 s instead of 2 changed almost nothing, and was dropped.

### After 20 minutes

One run with Zipf writes, of the second row's build: **4.5 s** at the last edge (target 2), 3.5 s at the median, and **19.4 MB** of repairs at the busiest (target 12).
Every key that was cached before was still cached, and the excess p99 elsewhere was 36 ms. Convergence had no violation in its 36 sampled cases, but the healed edges
refused a few reads, about 10 at one of them, between 10 and 15 s after the heal. The two connected edges were overloaded for minutes, with watchdog errors and
**154 violations of no coordinator**; that build predates the smaller push budget.

The roofline leaves no margin. The gap is 10 MB, a gateway adds 23% of parity for its stripe, and each second until an edge has caught up adds about 0.6 MB. The simulator
gives 12.1 MB and 0.7 s with spare CPU. On these machines the gateways were 65% to 88% busy during the heal, and each has 15 to 20 MB to relay through the tunnel.
Half the parity would save about 0.6 MB by calculation, and lose whole gaps at 10% loss.

## Timed alternately with 0.1.0

An idle 32-core machine, the 24 edges of [the baseline](baseline.md), and the newer load generator for both. "New" is `299dd5f` with this work, and so with the flush that was since reverted.
No run violated a promise. None had fill logs, so the guard on cases of "one refetch" failed; the warm runs passed every other guard.

| Three runs each | `43a08f9` | New |
| --- | --- | --- |
| Warm: excess p99, ms (target 15) | 28.5, 25.6, 21.5 | 11.1, 10.6, 10.3 |
| Warm: excess p50, ms | 11.5, 11.1, 10.8 | 6.5, 6.5, 6.3 |
| Warm: cores an edge | 0.60, 0.59, 0.59 | 0.52, 0.49, 0.50 |
| The first 15 s, without `admin.warm_up`: excess p50, ms (no p99 was measurable) | 138, 135, 135 | 486, 1,921, 29 |
| The same: reads served, polls included | 99.6%, 99.5%, 99.9% | **61%, 61%, 67%** |
| `bench stream`, one run: % of a core (target 5) | leaf 7.3; one child 9.8; gateway 21.9 | one child 13.5; four 14.9; gateway 17.9 |

**A cluster that starts cold under full load serves less than 0.1.0 did.** A second comparison, with `e405398` and the `admin.warm_up` of 3 s that deployed edges have, on every node:

| The first 15 s, three runs each | `43a08f9` | `e405398` |
| --- | --- | --- |
| Reads served | 99.996%, 95.3%, 89.5% | 82.1%, 75.8%, 92.6% |
| Excess p50; p99, ms | 124; 485, and twice not measurable | 75 and 112, with no p99; 9; 179 |
| CPU seconds that the host withheld | 18, 634, 497 | 422, 230, 1 |

Only the first old run and the last new one had their processors. With 3 edges on 4 busy cores, the compilers took about 40% of each edge's CPU time, and the
refusals were 64% admission and 36% timeouts. There, one run each served 55% and 62% without a warm-up, 76% with G1, and 93% with the warm-up.

**A leaf's CPU misses by its wake-ups.** On a busy machine a leaf woke 980 times a second: two stripes at 200 pushes each and control messages, on two threads. The profile is flat:
the residency filter and index 22%, system calls 18%, TLS 7%, and decoding 4%. [The roofline](mesh-tuning.md#roofline) is 5.4% at 200 wake-ups, so the target
needs one thread and 10 ms bundles, which cost the isolation from reads and an excess p99 of 16.5 ms. We kept the window.

| Other checks | Result |
| --- | --- |
| `flood_gateway.py` on that machine, six floods of 21,000 to 31,000 requests a second | The children's lease age rose by at most 1.4 ms at p50 and 5.2 at p99. No failover. On 4 busy cores, one of two floods caused 5 |
| Simulated, 1,333 edges, 16 shards, the top two levels 200 times slower; paused | Highest lease age elsewhere 555; 566 ms |
| The same with 64 shards, at `247375b` | **947; 956 ms, so leases lapsed** 0.5% of the time. The cause was not traced |
| `MeshFaultIT` with 7 and 20 edges: relays and their successors paused, then 4 killed | No cached read refused |

The false "UDP is blocked" warning came from a timer that also ran on an idle session. It now needs 10 lost pings while TCP is connected.

`broadcast` and `repair` have 4,011 lines (`43a08f9`: 4,190), 17 named time constants and 3 time settings. Fractions and multiples of those and of the lease also occur inline.
