# A storm at an origin

**Problem.** On a fleet, the median origin host acknowledged a storm after 0.92 s, and the last after 1.5 to 2.7 s. A storm's key cost 30 us over three replicas, and the target is 10.

Unless stated otherwise: one shard of three replicas with TLS and 1.25 million keys, one edge and the generator, on four cores of a 32-core AMD EPYC virtual machine at a load of 20 to 120. Equal builds differed by up to 15% in CPU time.

## What 0.11.0 cost

| Three runs each | 0.10.0 | 0.11.0 |
| --- | --- | --- |
| Four storms of 470,000 keys, alternately: us a key | 23.7, 25.8, 26.4 | 26.6, 27.2, 26.2 |
| A single copy with 3,900 writes a second and storms of 47,000 keys, side by side: write p50, ms | 8.1, 7.9, 8.1 | 8.6, 8.2, 8.7 |
| The same: write p99 | 19.1, 16.8, 18.0 | 25.3, 17.5, 19.3 |
| The same: commit thread, ms a second | 67, 63, 69 | 78, 67, 79 |

The accounting does not show in a profile, and the difference of the first row is within the noise. A single copy's write took about 0.5 ms longer, probably for its second sync.

## Where a key's time goes

These are the runs of the first row, and those of `dc85d496` that alternated with them. They count all CPU time of the origins for 28 s, beginning 8 s after the preload.

| us a key, over three replicas; mean of three runs | 0.10.0 | `dc85d496` | Parts in a profile of 0.11.0 |
| --- | --- | --- | --- |
| Building, compressing, replicating and applying commits | 8.3 | 7.4 | Log 1.8, followers' receivers 1.7, applying 1.8, appenders 0.9, compressing 0.6, building 0.6 |
| Flushes | 4.2 | 3.8 | `SstFileWriter.put` 1.3, cache misses 1.0, sorting 0.7, reading back 0.6 |
| Compiler | 3.6 | 3.8 | |
| Compaction | 3.2 | 3.2 | Merging 1.7, LZ4 0.5 |
| Mesh | 1.7 | 1.8 | |
| HTTP and parsing | 1.5 | 1.4 | Parsing 0.4 |
| Collector | 1.0 | 0.8 | |
| Probes, folds, lookups and the rest | 1.8 | 1.9 | |
| Total | 25.3 | 24.1 | The kernel has a fifth, with under 0.06 page faults a key |

**The target of 10 us is missed, and the total's gain is within the noise.** Two runs with storms of only 500 keys took 17.4 and 17.5 s, which is 9.3 us for each key of the real storms: 100 commits a second, and the compiler's first minute.
Of the other 15 us, flushes and compaction are 7, and follow a storm of 47,000 keys instead of delaying it. The model of 5.5 us counted only the remaining 8.
RocksDB's writer and compaction alone take over 4 us, so reaching 10 needs another table format as well as a cheaper idle shard.

| Change | Its own gain | Kept |
| --- | --- | --- |
| A flush reuses its buffers, and prefetches one cache line of 32 entries at a time (`TableWriter`) | Writing a table of 228,000 keys, ns a key: 640, 729, 732 against 988, 951, 885. The views alone gave 677 and a like prefetch alone 760, against 907 | Yes |
| A commit is encoded and applied without three of its copies (`CommitFragment`) | They were a seventh of the allocation samples. Not timed alone | Yes |
| A follower does not load its key index after a commit of 64 KiB | After a restart, each step sorted the storm's new keys, which was 4.1 us of 34. A follower that gets only such commits now loads nothing until it leads | Yes |
| Huge pages for the write buffer, by `madvise` | Appending 120 ns against 108, and writing the table 947 against 857 | No |
| Blocks of 16 KiB | Writing the table 947 against 857 | No |
| Not built: the processor's CRC-32C and no preallocation for large entries of Ratis's log | At most 0.3 and 0.2 us, for replacing Ratis's output stream | |

## The compiler

A first storm deoptimizes about 50 methods on the leader, and the benchmark's new connections over 100 more, some of which single writes share. The cells are the compilers' CPU time over three replicas, in the 1.5 s from each storm's start.

| Processes that have had 3,900 writes a second for | First storm, ms | Later ones |
| --- | --- | --- |
| 50 s, and no batch | 400 | 235 |
| 40 s, and no batch, with `PerMethodTrapLimit=0` and `PerBytecodeTrapLimit=0` | 360 | 149, 271 |
| 70 s, the same; two runs | 195, 243 | 144 to 229 |
| 70 s, after a preload by batches | 170 | 100, 105 |

Those flags removed nine tenths of all deoptimizations. But side by side, the compiler took no less (8.2 against 7.7 us a key), and the steady load took 833 ms a second against 729, so they are not used.
The process's age matters more than the storm: the code for each key is shared with single writes, and only the parser is new. A warm-up with batches would save about 100 ms once, and was not built. [ZGC rules out method profiles](startup-and-gc.md#the-first-minute).

## A leader of 30 regions

In a fleet's profile of 0.10.0 with four shards, a leader took 0.99 cores during storms: 0.43 on the mesh thread and 0.10 in the collector, against 0.06 for building commits and parsing. One edge shows none of this.

| Cost there, in ms a second | Change |
| --- | --- |
| Collector, 97: the value logs retained three objects for each push and region for 4 s | The regions share them |
| 24: each answer read the key of every entry in transit | The log keeps an array of the keys' hash codes |
| 27: `SentVersions` tested one bit set for each region and written key | The bits of a key ID are adjacent (`RegionMatrix`) |
| 9: two lookups of a counter by its labels for each push | The data points are cached |
| 6: hashing the owner in each poll of a region | It is a field |

A `FillService` without sockets or metrics, with 30 regions, 50,000 pushes and 1,000 answers a second and a storm every 6 s, took 34, 61 and 47 ms a second against 113, 88 and 118. Its collector took 6, 7 and 6 against 83, 74 and 55.
These changes were not timed apart. Sealing and sending datagrams, 123 ms a second on that fleet, is unchanged.

| Mutation | A test that failed |
| --- | --- |
| The filter of hash codes passes nothing | `ValueLogTest.delayedAnswerIsNotSentAgain` |
| A search ignores a cursor inside an append | `ValueLogSearchTest` |
| A write leaves its key's bits set | `RegionMatrixTest`, `TakeoverTest` |
| A takeover keeps the former owner | `TakeoverTest` |

## The size of a commit

Commits are serial, so at 384 KiB a storm keeps up only while each takes under 33 ms. On a host that loses CPU time, even a small one takes that long. Each run below has 8 or 12 storms of 47,000 keys beside 3,900 writes a second.

The first version (`038bf70c`) took 1.5 MiB during the first second of every backlog:

| Condition | Slowest storm, s: 384 KiB; 1.5 MiB | Write p99, ms |
| --- | --- | --- |
| Two cores, of which a real-time thread takes half in slices of about 6 ms | 1.97, 1.90; 1.04, 1.48 | 227, 213; 264, 549 |
| Appends delayed as by a link of 80 Mbit/s and 4 ms | 1.12; 1.02 | 89; **171** |
| One core; 0.10.0 against `dc85d496` | 1.06, 1.01, 1.12; 1.03, 0.99, 0.93 | 92, 89, 101; **129, 168,** 59 |

Where the link or the CPU is the limit, that only moved the delay to single writes. A fleet of single copies agreed: its last host needed 1.29 s, and its four busiest had a write p99 of 117 to 321 ms in storms.
So the limit now grows from 384 KiB to 1.5 MiB as the average duration of a small commit goes from 10 to 40 ms (`BatchLimit`).

| Each replica is stopped for half of the time, in slices of about 10 ms; alternating runs at a load of 70 to 150 | 384 KiB | `BatchLimit` |
| --- | --- | --- |
| Slowest storm, s | 1.58, 1.47, 1.01 | 1.03, 1.42, 1.00 |
| Median storm, s | 1.03, 0.98, 0.92 | 0.95, 0.95, **0.95** |
| Write p99, ms | 245, 178, 97 | 130, **185, 121** |

The gain is clear in one pair of three. This version was not run under the three conditions above, nor on a fleet. A host that becomes slow only when the storm begins keeps 384 KiB.
Four storms of 470,000 keys cost 26.0, 26.0 and 27.8 us a key with it, against 26.9, 27.3 and 28.2 for 0.10.0, in alternation at a load of 50 to 120.

**A storm still misses 1 s on a host without idle time,** such as the fleet's with 30% steal and 9% idle, which needed 1.8 s. Its steady load leaves too little for any size of commit.
