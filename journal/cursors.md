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

## Not tried

No bundling while idle, other collector and compiler settings, and a second eager parent.
