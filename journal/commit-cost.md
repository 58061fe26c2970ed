# What a commit, a storm and a start cost an origin

Unless stated otherwise: one shard of three replicas with TLS and MTU 1,500, 3,900 single writes a second, and one edge. The nodes and the generator shared three cores of a 32-core
AMD EPYC virtual machine at a load of 40 to 190. Equal builds differed by up to 20% in CPU time, and by 5% side by side.

## The fixed cost: not lowered

**The target of 0.3 cores an origin was not measured in the reference run, and no change here lowers the steady cost measurably.** With 100 to 400 reads a second the three replicas take 0.78 to 0.98 cores in their first minute, and 0.63 to 0.71 later.
A C program needs 0.08 for the same commits. The replicas switch threads 6,300 times a second, and each slice starts with cold caches, so the profile is flat:

| Threads | Share | Largest part |
| --- | --- | --- |
| Ratis: log writers, appenders, applying, events | 28% | `fdatasync` 6%, of which the inode's write is 1.6% |
| HTTP | 16% | Waiting in `epoll` 3.7% |
| Mesh | 13% | Sending 2.5% |
| The followers' receivers | 13% | Reading, with TLS, 3.7% |
| Building commits | 7% | One absent metadata key, 1.3% |
| Collector | 7% | The leader allocates 25 MB a second |
| Probes, supervisor, CPU monitor | 6% | |
| Compiler | 5%, and 15% to 25% in the first minute | |

| Tried | Result | Kept |
| --- | --- | --- |
| A database snapshot caches the metadata records | Commit thread, ms a second: 61, 53 against 62, 58, but 48 against 46 side by side. No gain is shown | Yes |
| A follower's log writer builds the reply, instead of Ratis's pool | That pool's 12 ms a second moved to the other threads, side by side | No: it replaces a private field |
| Huge pages, which ZGC gets only for code here | 4% less, in one run side by side | No |
| G1 with huge pages | 12% less when warm, and 11% more in the first minute. Pauses of 4 to 24 ms, about once a second on the leader | No: one leader of 64 would pause in every storm |
| Not built: HTTP loops that sleep between ticks; a direct path for PUT | An estimated 2% and 6% | |

With 30 regions and 625 reads a second, a single copy's mesh thread took 0.24 cores instead of 0.09, and 5,000 datagrams a second were sent. The 30 edges were saturated, so this is only indicative.

## The write latency

A trace of 3,992 commits gave 2.5 ms at the median and 9.4 at p99, for a write p99 of 20.7. In the slowest 2%, a follower took 4.0 ms, the leader's own sync and Ratis's events 2.9 more, and submitting 1.4.
We expected the commit to explain the failed guard on fleets. [CPU steal does](leader-placement.md).

## A storm on one core

The pause, the wider sort, the prefetch of keys and the cache of metadata (`047d588d`, `2d718d10`) were [withdrawn](bugs/bulk-load-exhausts-a-small-heap.md).

1.25 million keys, 400 reads a second, and twelve storms of 47,000 keys, 4 s apart, with all three replicas on one core. The foreground takes about 780 ms of a storm's second, and the compiler and collector up to 200.
A flush takes 150 to 270 ms on free cores, which does not fit, so flushes and folds now pause (`StormPause`). In ten sampled storms, flushes then took at most 16 ms. The builds alternated, except for the second run with the pause.

| Build | Worst of 12, ms | Median | Write p99 |
| --- | --- | --- | --- |
| 0.8.0 | 1,156, 1,649, 997 | 926, 943, 916 | 103, 190, 75 |
| With the pause | 1,288, 964, 1,021, 971 | 917, 912, 913, 916 | 105, 83, 83, 71 |

**The target of 1 s holds in two runs of four.** The ranges overlap. The earlier 1.6 to 2.1 s came from a busier machine.

## A storm key

Four storms of 470,000 keys on two cores, beside 100 single writes a second, refused no read and no batch. The write p99 was 60 ms, and 77 with 0.8.0, in one run each.
They cost 21.0 and 23.2 us a key over three replicas, with the fixed costs: flush 4.7 and 5.2, compaction 2.6 and 3.3. **The target of 5 us is missed.** Flush and compaction alone exceed it.

| Step, in ns a key of one replica, without other threads | 0.8.0 | Now |
| --- | --- | --- |
| Sorting, which now keeps 8 key bytes of each cache miss (`KeySort`): decimal keys | 412, 386, 383 | 289, 292, **397** |
| The same: hexadecimal keys with a suffix | 404, 378, 421 | 335, 326, 234 |
| Appending, which now prefetches the keys that it compares: no gain shown, with few repeated keys | 171, 148, 155 | 156, 127, 186 |

Compression is about 1 ms of a storm's commit, and still does not overlap replication. Fragments would each cost a round trip and a sync.

`make audit-storms` killed and paused origins under 1.2 million new keys on a single copy and 2.5 million on three replicas. No acknowledged batch was lost, and none was partial. It cuts no power.

## A failover and a start

With one region 100 ms away, after a pause and a kill, writes resumed in 474 and 478 ms, against 526 and 577 with 0.8.0. The last edge had a new value after 760 ms with both. That is one run each, on one machine.
In a new leader's first 0.8 s, the compiler had 40% of the samples and HTTP 28%. Its first commit sorted every unflushed key, 45 ms, to look for the tag records of store format 2; a marker now ends that search.

| CPU seconds of each replica, from a joint restart on three cores until an edge serves | |
| --- | --- |
| `LeaderWarmUp` at the start | 5.7 to 6.6 |
| Only on followers, 2 to 4 s after an election; chosen | 3.9 to 4.8 |
| The first row with G1 and an AOT cache that has linked classes and profiles | 5.2 to 5.5 |
| The same without the optimizing compiler | 3.5 to 3.9 |

**The limit of 1.1 s is missed:** the main thread alone takes 1.1 to 1.3, in class initializers. **So is that of 10 s for nine replicas on one core,** which took 64 s. There the first shards' warm-ups still begin before the last shard serves.
These runs used a script with the benchmark's layout.

## Version 0.10.0

A profile of storms of 470,000 keys gave the flush a fifth of all samples. A quarter of that was the sort's reading of keys: one pass over the buffer for every 4 key bytes, and one for the first byte.
`KeySort` now copies 24 bytes of each key once, and an entry records its first byte. The sort takes 48 B of the heap for a key, but only while it runs.

| Thread CPU in ns a key of one replica; 200,000 keys of 22 B, three alternating runs | 0.9.0 | Now |
| --- | --- | --- |
| Sorting | 504, 684, 654 | 282, 230, 288 |
| Appending, now to an [index outside the heap](bugs/bulk-load-exhausts-a-small-heap.md) | 109, 135, 131 | 158, 127, 138 |

| Tried, and not kept | Result |
| --- | --- |
| Prefetching a flush's records from arrays of offsets, with fewer reads of the index | Writing the table took 866, 769 and 737 ns, against 638, 766 and 818 |
| Huge pages for the buffer, through glibc's tunable | Better in one of two runs, and worse in the other |
| Not built: the processor's CRC-32C in Ratis's log, which computes it in Java | About 0.45 us a key over three replicas |

**The sort's gain, about 1 us a key over three replicas, does not show in a cluster,** where the host's load moves the total by 6. These are the [runs in the manual](../docs/performance.md#storms-at-an-origin), at a load of 30 to 64.
They count all CPU time from the warm-up to the benchmark's exit, with the compiler and the fixed costs, so they do not compare with the 21 us above.

| us a storm key, over three replicas | 0.9.0 | Now |
| --- | --- | --- |
| Total | 33.1, 28.7, 29.7 | 29.9, **34.8**, 28.7 |
| Flushes | 5.8, 5.3, 5.1 | 5.2, **6.7**, 5.0 |
| Ratis, with applying | 6.1, 5.0, 5.2 | 5.4, 6.1, 5.2 |
| Compiler | 4.6, 4.4, 4.6 | 4.8, 4.5, 4.3 |
| Compaction | 4.5, 3.3, 3.9 | 3.2, 5.4, 3.5 |
| Mesh, commit, followers' receivers, HTTP | 7.7, 7.0, 7.0 | 7.3, 7.7, 6.9 |

**The target of 5 us is missed, and no local change reaches it:** each of four parts costs about that much. On one core, the origins were about three quarters busy over a whole run, so the steady load leaves a storm little of its second.

A fourth run of 470,000 keys beside 3,900 writes a second preceded these changes, and ran under `perf`. It refused no read either, but its storms took 8 to 9 s, 236 batches were repeated, and the write p99 was 142 ms.
