# The cost of a tick on a packed host

191 edges on 8 cores took 2.2 to 3.4 cores without any load, and collapsed under it ([ladder.md](ladder.md)). The floor is 1.1% of a core an edge ([frames.md](frames.md#roofline)).

All figures here are from `candor bench stream` on 5 cores, which also ran the 64 synthetic origins (0.8 to 1.2 cores), on a machine at a load of 45 to 380.
Profiles are async-profiler's, with kernel stacks. **The steps were measured once each,** so only large differences count. The last section has alternating runs.

## Where the time went

A leaf with 20,000 objects took 320 us a tick on its stream thread: 16% for causal state and receipts, 14% for the filter, 14% to decode, accept and log rows, 26% to wake, read and decrypt, 13% for timers and link checks, and 7% for slot logs.
We expected wake-ups to dominate. But on the fleet an edge wakes only 26 times a second, and still has 6,400 rows. **A row cost about 1.3 us, with or without IDs,** which explains the idle cost.
It was objects, and the collector's barriers on the lists that held them, more than arithmetic.

## Steps

| Step | Its own effect | Rejected, and why |
| --- | --- | --- |
| The edges of a process share one stream thread and one control thread a processor | Wake-ups an edge fell from 190 to about 50 a second. The CPU time was not isolated: that run overlapped another | Passing frames in memory: the edges of a test would no longer be real ones. A thread for each edge had protected gateways ([heal.md](heal.md)); a leaf now does a fraction of the work |
| A frame that continues all its shards is accepted, logged and sent as a whole. A subscriber's position is an array, and so is a gateway's frame, once | Decoding, accepting and logging fell from 14% to 6% of the stream threads; the mean edge from 3.7% to 3.0% (48 edges, pushes 38 ms apart) | Merging a push's ticks at the host's root would divide every row's cost by four, but coarser ticks cause revalidations |
| No merges for a subscriber that requests an interval | Merges had been 25% of the stream threads in the fleet's collapse. Not measured alone | No merges at all: `slowEdgeGetsAStormAsMergedDeltas` failed, since a 2 Mbit/s link needs them |
| A saturated edge takes a second stream only to save a lease, and drops it after 400 ms | 144 edges: 2.1 to 1.6 streams an edge, and still saturated | Putting the parent on standby would bound the streams at one, but needs a new way to learn that it has recovered |
| Duplicate rows are skipped in place, also with a slightly later stamp, and TCP messages are decoded from a reused buffer | The same 144 edges left saturation: 1.0 streams, and 1.8% to 2.3% an edge against 2.4% to 3.6%. The machine was also less busy | |
| The key sets of a storm's frame are one array, and are parsed for each use | A storm took 25 to 32 ms an edge with 300 objects. The runs before had 65 to 120 ms with 20,000, which is no fair comparison | Packed IDs for storms: every edge would decode 3 million, also with an empty cache |
| Relays below a host's root keep 4 MB of log, not 24 | Not measured. The fleet had 19 MB live an edge | |
| The interval settles at twice the timers' lateness, where any lateness over 1 ms had raised it to 100 ms; two hops inside a host | See below | |

## A saturated host stayed saturated

144 edges that need about 1.9% each fit the cores. After their start they stayed at 2.7% for good: each late edge had followed a peer, each second stream made all later, and the time to return doubled up to 10 s.
A duplicate also usually had a slightly better stamp, so it was applied once more. The simulator's paused edges do not show this, because an edge that has stalled itself ignores its peers. Three tests of the rule failed to tell it from its absence before one did.

## What failed, and what is left

- **The first whole-frame rule took only rows that start exactly at the received tick.** Synthetic origins send nothing else. On the fleet, 80% of the rows still took the other path, presumably because one overlapping row or renewal splits a frame at every edge below it. Both are now accepted.
- The first storms of a process lapse leases on saturated cores, and later ones do not. The storm's code is not compiled yet, in the edges and the origins. Nothing warms it.
- With 312 objects a shard, probing a tick's 470 IDs with the cache is no cheaper than decoding them. So 20,000 objects cannot reach 20 ms that way.
- Pongs and digests still have their own packets. All datagrams together were about 9% of the stream threads' time.
- With G1 and huge pages, the old code took 3.8% against 4.6% (one run each). The pauses of G1 are in the stale window.

## Results

`candor bench stream --edges 48 --separate-edges 0 --objects 20000`, alternately, at a load of 25 to 85. Half of these edges hold slots, two are gateways, and each gets every tick at once. Percent of a core, with the collector:

| Build | Three runs | Wake-ups of the stream threads, an edge and second | Log, MB an edge |
| --- | --- | --- | --- |
| `aa7be73c` | 4.24, 2.86, 4.86 | 200 | 5.6 |
| `055e4869` | 2.79, 3.02, 2.84 | 77 | 2.5 |

**The target of 2.2% is not met here, and in one pair the old build was cheaper.** We do not know why that run was so cheap.

| One run each | Result | Target |
| --- | --- | --- |
| 144 edges in three processes, with 300 objects and `fanout` 9 | 1.75% to 1.81%. The interval stayed at its minimum of 23 ms, where it had been 46 to 73. They left the saturation of their start within seconds | 2.2% |
| Storms, 24 edges that all hold slots, with 20,000 objects | 50 to 126 ms, and 134 for the first | 20 ms |

A leaf with a million objects and a gateway's packets were not measured again. On the fleet, storms still saturate 191 edges on 8 cores: every edge receives 5 MB, which is 1 GB a host through TLS and TCP.
Only sending an edge fewer of the IDs would change that, for example by a filter of its cache at its parent.
