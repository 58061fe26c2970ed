# One frame a tick

An edge spent 19% of a core on a fleet to follow 250,000 writes a second from 64 shards, and 191 edges on 8 cores have 4% each
([time-breakdown.md](time-breakdown.md)). A leaf woke 1,000 times a second. It decoded each shard's delta into objects, decided twice what it meant, once on
each thread, and encoded it again for its log and its children.

## Roofline

A program that only wakes every 10 ms, reads and decrypts 8.6 kB, decodes 2,496 IDs and tests them against a filter took 1.1% of a core with 20,000 objects
(48 us to wake and read, 23 to decrypt, 6 to decode, 36 to filter), and 2.1% with a million. A prototype of frames, without tests, reached 3.3% to 3.7% for the mean edge of a shared JVM.

## Decisions

| Choice | Rejected, and why |
| --- | --- |
| A frame is the only form on the wire and in the log. A column has a minimum and a width, so any delta fits | The prototype's 16 bytes a row fell back to lists of deltas for storms, databases and over 64 shards, and converted frames back at each irregularity. That is two paths through the safety rule |
| Each row has its epoch, in 8 bytes | One hash of all epochs saves 6% of the bytes, but makes a frame all or nothing, so one shard's failover would stop 63 others |
| IDs are distances at one width a row, after a first ID in a column | Rice codes are about 6% smaller, but a relay must decode them to validate them. Any bits of a fixed width are valid |
| A row's payload is byte-aligned and refers to nothing else, and a push has a list of frames | One ID column for the frame would make each merge a bit copy. Now rows are merged by `arraycopy`, and the frames of sites are forwarded side by side |
| Whoever builds a frame adds the drift allowance to the ages | Without it, a slow gateway's ages would be 18% too short on a fast leaf |
| The stream's thread decides what a row means, and the control state only carries that out | Both used to decide, because a fill can prove a rollback that the stream cannot see. The chain and the fills' position now share one short monitor (`ShardHistory`). Deciding chains under the control lock would let a read delay a failover |
| The stream's thread applies a frame after its pushes have left, if the control lock is free | Always applying would let a heal of a million objects, or thousands of installs, delay the next frame. Those go to the control thread |
| One Bloom filter for all shards, rebuilt in steps | A filter for each shard and segment was 44% of the control thread's time: five cold objects a row before the first bit |

## A late edge

On seven hosts of 191 edges that were short of CPU, the first log took 27% to 44% of the mesh threads' samples. To find one shard's rows it searched every frame, and it did so for each
shard of each request, even to learn whether it had an answer. Merges took 17%, and acknowledgements 10%: each shard's merge was a push, and each push was answered with all 64 cursors.
Rows now link to their shard's previous row, `reaches` reads no frame, a merge sorts its IDs once, merges share a push, and a batch gets one acknowledgement.

## Measurements

`candor bench stream --edges 24 --separate-edges 0 --objects 20000`, with 64 shards at three sites, on 4 cores of a machine at a load of 41 to 135. Figures are CPU time in percent of a core.
**Each row is one run, and they did not alternate three times,** so only large differences count. 22 of these 24 edges hold slots; a region of 1,333 has 24 such edges.

| Build | Mean edge, with GC | Median stream thread; its wake-ups a second | Mean control thread | Gateway's stream thread | Bytes an ID |
| --- | --- | --- | --- | --- | --- |
| `94aecb1d`, with this benchmark | 12.3 | 4.3; 457 | 3.6 | 9.9 (four of them) | 3.41 |
| Frames, one stripe and one decision (under a profiler) | 8.2 | 2.5; 201 | 4.0 | 15.2 | 3.45 |
| The control lock and shared wake-ups, without `ReadCoalescer` | 8.2 | 5.0; 185 | 1.2 | 20.3 | 3.46 |
| One filter (under a profiler) | 7.4 | 4.3; 194 | 1.1 | 18.6 | 3.44 |
| `fae51ec3`: overlapped filter loads, and other work such as aggregators | 5.5, and 7.6 in a run with a major collection and a backlog | 3.5; 189 | 0.8 | 9.7 | 3.13 |

**The target of 2.2% is not met here.** On separate machines, 504 edges took 4.2% of a core each for everything, with an excess p99 of 31 ms.

A leaf in its own process with a million objects took 13.8% against a target of 4%, of which 9.7% on its stream thread and 1.5% in the compiler (one run, at a load of 167).

The filter alone, for one frame on cold memory, in a scratch loop:

| Filter | One loop | Three loops: index, load, test | Reading the whole filter first |
| --- | --- | --- | --- |
| 80 kB | 66 us | **39 us** | 22 us; not built, since it pays only for small filters and needs a call for each frame |
| 4 MB | 132 us | **64 us** | |

**A storm of 3 million keys costs 130 to 267 ms an edge, against a target of 20** (`--edges 10 --separate-edges 0 --objects 20000 --storms 9`, one run, not profiled).
Two of those ten edges are gateways and the others hold slots, whose logs are probed for every ID. A tick's 470 IDs of a shard are also too few to be probed with the cache's 312.

## A long gap, once

With one stripe a gateway receives every shard's gap, and a slow one stalls twice as long. `slowEdgesReceiveALongGapOnce` then failed for all of 12 seeds; with two stripes it had failed for 3.

1. A stalled subscriber's subscription expired, so its next request looked new. The sender now keeps it for 8 s after a long gap.
2. An edge timed its request out while the answer was in its own backlog. Its stalls no longer count.
3. A stalled sender answered a request that its child had long since taken to the origins. After a stall of 1 s it answers only a request that acknowledges a later push.
4. A log with two copies of a gap sent both. A read now starts at the last row that reaches back far enough.

Changes 1 and 2 alone passed 5 of 12 seeds with two stripes, and none with one. The simulator also charged a gateway for merging each gap that it had received as fragments, 1.3 s a shard, which no edge does.
With all four and that correction, every edge got each gap exactly once in 18 of 20 runs, and in 16 of 16 on a later commit. The tests now count gaps. Their byte limit had included digests, was 41 bytes from failing, and missed a duplicate below a gateway.

The test still passed only by its seed: 12 of 40 runs failed (20 seeds, with one and two stripes). In each, an edge had become a reserve while its gateway applied the gaps. Message traces showed four more causes.
The last column is from removing one change, in eight of the failed runs.

| Cause | Change | Runs that fail without it |
| --- | --- | --- |
| The reserve returned to its parent when one shard's gap had arrived, and dropped another's from its own backlog | It keeps its sources while one of them is asked for a long gap | 3 |
| An origin removed a reserve that had missed two renewals as soon as another came, so its next request looked new | It keeps one that has not acknowledged a long gap, and does not count it | 2 |
| A new reserve took all its requests to the origins after 200 ms, although its parent had those ticks | Only short gaps and backfills move that early | 1 |
| A parent that applied other gaps answered after 2.5 s, and the timeout was 2 s | An edge that still pushes gets 4 s | 1 |

With all four, 80 of 80 runs pass (40 seeds). We first suspected that a stall expires a half-received transfer. Extending that timeout changed none of the eight runs, and was dropped.

## What failed

- **We expected the control lock to show in the total.** It moved the work from one thread to the other and saved 100 wake-ups a second, but deleting `ReadCoalescer` doubled a gateway's wake-ups, and in a region of 24 the two cancel.
- When the top two levels of 40 edges pause, and then their successors, a lease still lapses for 2 of 500 seeds (381 and 467, for up to 0.74 s). In seed 381, two edges have only each other as live peers. Letting an acting reserve probe random members while most shards lag changed neither, and was dropped.
  Later, other seeds lapsed (188, 214 and 413 of about 430). An edge whose sources are silent now probes random members even if a peer answers, and none of 500 seeds lapses; the oldest lease was 894 ms.
- Pongs and digests still travel in their own packets. Holding them for the next frame would save 6 of a leaf's wake-ups a second, about 0.03% of a core by estimate, and needs a queue for each subscriber. Not built.
- Lincheck no longer finds a tick that is published before its invalidation, even in 6,000 interleavings. We did not find out why. `DeltaApplierTest` checks that order directly.
