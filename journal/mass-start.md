# Starting a region of 1,333 edges

0.6.0 started 336 edges in 18 s and 668 in 68 s on 32 cores; 1,333 were not ready after 240 s. We expected one loop, from
lateness to probes, handshakes and more lateness. There were five, and removing any one changed little.

`candor-bench/region/start_and_pause.py` starts `cluster up` with 4 real origins and TLS, and polls every edge's `/status`.
An edge counts as ready from the start of its last unbroken run of leases. Each row is one run unless stated.

## Ablation of the unchanged code

200 edges in three JVMs, on 7 cores of a busy machine, for 50 s. Differences in the second column under 60 are noise.

| Removed | Ready at the end | Lapses | Dials per edge |
| --- | --- | --- | --- |
| Nothing | 63 | 175 | 102 |
| Probes of random members | 71 | 276 | 102 |
| Acting as a reserve when peers are silent, and the pings of a likely split | 125 | 165 | 103 |
| Probes of the unconnected peers | 200, at 49 s | 345 | 105 |
| Reselection of peers | 61 | 415 | 104 |
| All of the above | 125 | 239 | 70 |
| TLS on the mesh | 200, at 41 s | 27 | 83 |
| Pushes less than 20 ms apart | 17 | 247 | 114 |
| The same with 50 ms, and a silence timeout of 200 ms | 9 | 262 | 95 |

Of the 102 dials, 62 were for digest peers, 26 for ring neighbors and 14 for parents (the counts include the shutdown). Most peers cost two: a session and a connection.

## The causes

1. **The idle stream did not fit.** An edge woke 730 times a second and took 3.3% to 4.3% of a core; 1,333 edges have 2.4% each.
2. **The JVM's own threads starved.** Linux shares the CPU by thread, and there are 2,700. After 26 s a third of the samples were still in the interpreter.
   A minor ZGC cycle took 18 s, and one run logged 15,317 allocation and relocation stalls.
3. **The seeds collapsed.** They admit about 50 edges a second. Dialers gave up after 10 s and queued again, and 800 edges then served alone, each a gateway.
4. **False suspicions flooded.** Each is gossiped up to five times to everyone, and each indirect probe makes a relay dial.
5. **Every view change caused dials,** for peers, parents, neighbors and slot candidates.

## Steps

1,333 edges on a 32-core virtual machine. Steps are cumulative. The host withheld 2% to 10% of the CPU time, and about a third in the first row.

| Step | Result after 50 to 85 s | Dials per edge | Most subscribers of an origin |
| --- | --- | --- | --- |
| Push interval up to 50 ms; kept peers; one handshake per peer; checks off the stream thread | 54 ready | 98 | 12 |
| Interval up to 100 ms with longer renewals; no idle timers; newcomers dial first; nice +15 | 355 ready, 680 gateways | 64 | 427 |
| Busy seeds are awaited; slots follow the view with a backoff (nice +10, +19) | All have joined; 649, 172 ready | 54, 58 | 8, 7 |
| False alarms extend timeouts; gossip and state intervals grow with the region (nice +15) | **All ready at 66 s** | 31 | 7 |
| The tree's backoff starts at its maximum; one relay more per round of indirect probes. Three runs | **76, 66, 57 s** | 29.8, 28.7, 28.3 | 6, 7, 7 |

The target of 60 s was met in one run of three, the one in which the host withheld least. After a pause of 10 s, every lease was back in 3.2, 3.0 and 2.9 s,
with no dial and 2 subscribers at an origin. The slowest start used 2,109 CPU seconds: stream threads 878, read threads 459, JIT 224, GC 179, handshakes 82.

Gains that were measured alone:

- The push interval, at 50 ms with 84 edges: 730 wake-ups a second and 3.3% of a core became 216 and 2.0%.
- Priority: the stalls of ZGC fell from 15,317 to 1,729 at +10 and 3,343 at +19 (other changes differed too), and to 0 once the floods had stopped.
- The limit of four handshakes, the certificate thread, the cache of identities and the shared handshake were not measured alone.

Simulated, before and after, with 120 edges (`LatenessTest`), 90 (`MembershipTest`) and 160 (`StartupRunTest`):

| | Before | After |
| --- | --- | --- |
| Forty edges to a core: ready; dials per edge; connections to an origin | 48 s; 52; 66 | 24 s; 24; 21 |
| Pause of 10 s, 20 s: handshakes at the origins | 116, 134 | 1, 1 |
| A shard is dead for 10 s: handshakes at edges | 959 | 46 |
| Every link is delayed by 300 ms, 600 ms: handshakes at edges | 5,947, 6,301 | under 1,800 |
| The same: handshakes at the origins | 215, 215 | 219, 219 |
| Suspicions in a minute, while a third stall for 4 s, 8 s | 346, 192 | 51, 59 |
| The last 1 to 3 survivors hold every lease again | no lapse | after 1.0 s |

The simulator already charged for handshakes. It missed the collapse because its runs had ten edges to a core. It still models neither the compiler nor the collector.

## What failed

- **C1 only** started 200 edges in 26 s, where tiered compilation had not in 60. It collapsed at 300, and at 1,333 with or without `-Xbatch`.
- **24 compiler threads** got 269 of 300 edges ready, and 122 of 1,333. A warm-up of 4 s did not help.
- **One pool of handshake threads per process** gave 84 edges the CPU share of three threads, and handshakes timed out. Each edge now has its own.
- **Extending the wait for seeds by the edge's own lateness.** An edge that only waits is on time. The reset of an unknown session is better evidence, and costs the seed no cryptography.
- **Skipping gossip to new neighbors** broke the flood in a mass start. The previous neighbors now stand in for them.
- **No probes of random members** lapsed a lease in 8 of 150 seeds of `SlowRelayTest`: the origins had admitted four other reserves. With a backoff it was 3. Probing in every round
  until the lease lapses gave 0, but 4,189 handshakes under a uniform delay, so it now stops after a late answer. With that, and the gateways' fix below, one seed of 150 still lapses (`-Doverlay.seeds=150`, seed 110, a lease age of 1352 ms); 0.6.0's protocol has none.
- **Holding later reserves back for good** was rejected on design: a partial cut can leave the only path to the origins at any rank.

`PartialPathTest.distantReserveWaitsForItsGap` failed for 2 of 30 seeds both before and after. A gateway that followed a reserve still announced source rank 0, so the reserve yielded to its own stream. It now fails for none.

## Cost and what remains

The change adds 1,318 lines of product code and removes 249. It adds four time constants and removes one, although the aim was fewer.

- At 42 edges to a core the idle region still takes 23 cores, with pushes 90 ms apart. That is in the stale window. 96 edges on 5 cores with 300 writes and reads a second had a median window of 44 to 84 ms.
- Leases lapse 1,400 to 2,500 times during the start.
- When every peer falls silent at once, 250 edges a second probe an origin. That work still grows with the lateness, up to one probe for each edge and shard.
- Edges that start before any seed listens serve alone. `cluster up` starts the seeds' process first.
- The checker ran on 96 edges only. Churn, a pause of a third of the processes and a partition had no violation. The first, cold run on those saturated cores refused 2 of 15,975 reads, which violates convergence.
