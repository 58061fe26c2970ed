# What a storm costs an edge

A storm of 3 million keys cost an edge process with 150,000 objects 0.1 to 0.2 s of CPU. With 191 edges on a host, that ends their leases. The target is 0.02 s
with 20,000 objects. **It is not met:** with sockets, TLS and the collector, a storm takes [36 to 42 ms](#a-packed-process) among edges that all hold slots.

## Roofline (estimated)

A shard sends 47,000 keys in about 30 commits of 1,600, and the edge holds 312 of its keys. Copying and decrypting 4.4 MB takes about 2 ms.
Looking at each key once, at 2 ns, takes 6 ms. Testing each cached key against each commit is 600,000 tests, or 3 ms at 5 ns. At 90 commits the two are equal.

Each key was decoded twice, to validate the set and to apply it, and then filtered. Rice codes must be read in order, so probing a set paid only
if it was 256 times the index. The receipt log and the relay already kept a large set as bytes, but the first fill that a set could have overtaken built a Bloom filter of it.

## Changes

1. Scattered IDs of a set of over 256 are Elias-Fano blocks. Validation counts bits, and a membership test selects a bucket, so the set's Bloom filter is gone. Small sets keep their Rice codes, byte for byte.
2. An index probes a set that is over twice its size with a sorted list of its IDs. It builds that list once not having it has cost as much as building it.
3. A probe compares all lows of a bucket in one word.

`candor-bench/storms/ApplyStorm.java`, with an edge's JVM flags, alternately. Thread CPU in ms, the median of seven storms, three runs. The machine had a load of 60 to 250,
and an unchanged loop varied by 40%, so only large differences count. The two cost constants in `ProbeList` are the first guesses.

| Objects | Keys | Commits | Before | Change 1 | All | MB, before and after |
| --- | --- | --- | --- | --- | --- | --- |
| 20,000 | 3 million | 30 | 37, 42, 32 | 32, 43, 37 | **18, 12, 18** | 4.24, 4.44 |
| 20,000 | 3 million | 90 | 41, 40, 38 | 28, 38, 39 | 32, 27, 34 | 4.89, 5.09 |
| 150,000 | 3 million | 4 | 40, 43, 46 | | 33, 34, 30 | 3.13, 3.32 |
| 1 million | 3 million | 30 | 170, 149, 153 | | 185, 141, 166 | 4.24, 4.44 |
| 1 million | 1 million, 39 a delta | 400 | 92, 92, 100 | | 79, 84, 84 | 2.31, 2.31 |
| 20,000 | 1 million, 39 a delta | 400 | 23, 21, 19 | | 23, 23, 15 | 2.31, 2.31 |

Change 3 alone, with 12,000 objects and 35 commits: 15.7, 17.4, 16.6 without it, and 13.1, 16.4, 14.9 with it.

The cost is 4% to 6% more bytes in a storm. At a density of 0.04 a set is 12% above the entropy, where it was under 6%.

## What failed

- We expected change 1 to halve the time by itself. It gains nothing measurable: what it saves in validation, a loop with two bounds checks for each load costs again.
  It only makes change 2 possible. A probe takes about 20 ns, not 5, and decoding and filtering 9 ns a key, not 2.
- Taking a bucket's size from the current word, to save one load: 17.8 and 10.6 ms against 15.5 and 11.0. Dropped.
- Probing from a ratio of 1: 35 ms against 29 at 100 commits, in one run.
- `bench stream --storms` could not resolve the change on four busy cores. With six processes, a storm's added CPU ranged from -90 to 340 ms, probably from the compiler. With ten edges
  in one process, and both versions at once, the origins fell behind. It needs an idle machine and `--separate-edges 0`, so that edges share their compiled code.

## A packed process

191 edges on 8 cores still lost their leases in storms ([ladder.md](ladder.md)). We profiled `candor bench stream --storms` with `perf`, on 5 cores that also ran the synthetic origins, at a load of 35 to 70.
With 300 objects, a storm cost an edge about 17 ms, spread thin: 3 to send, 2 to receive, 3 to parse each set twice, 1.4 to probe, 2 in slot logs and 2.4 in the collector. With 20,000 objects, decoding and filtering added 26 ms.
The ladder's 14% for the filter fits the steady rows, at 3.9 ns an ID. One cost was not linear: while origins lagged, `AppliedVector.update` took 11% of the process.

| Change | Its own effect |
| --- | --- |
| Each shard's constraints are linked, and an update stops at the first that is blocked. It had scanned the whole queue several times for each message, and copied it | 11% of one saturated profile before, and 2.2% of one after. Their lags differed, and another profile before had 0.7%, so the gain is not isolated |
| The filter hashes an ID once, and takes its four bits from a table | 27.7, 29.8, 32.1 ms before; 22.7, 24.1, 27.2 after |
| An Elias-Fano block decodes its buckets, and then four lows a load | With the row above: 15.2, 17.7, 18.0 ms |
| A gateway merges the storm rows of each shard in a push, if all its subscribers request 25 ms or more | Four ticks a row: 7.3, 7.4, 7.8 ms, because the index now probes. An edge receives 4.2 MB, not 5.1. The gateway spends about 1.6% of a saturated process of 150 edges on it |

The times are those of a scratch loop that applies 3 million IDs to 20,000 objects: the best of 120 rounds, in three runs of all variants at once. With a million objects and the steady stream's rows, the filter's change is within the noise (28 to 30 ms a million IDs before, 24 to 36 after).

Merged rows are coarser, so a value that was fetched during the storm may need [a revalidation](../docs/promises.md). That is why the steady stream and hosts with few edges keep every tick. A log kept 160 rows a shard whatever their size, which would be 16 s of a long storm, so a full log now keeps 1,600 ticks.
A shard with over 8,192 IDs in a push is not merged, because dense IDs take few bytes and much time.
With every push of every gateway merged, at an interval of 38 ms, 500 simulator seeds showed no violation.

Whole processes, alternately, with the push interval of both builds raised to the 38 ms of a host with 191 edges. Each figure is the median of the last seven of nine storms, in ms an edge:

| `--separate-edges 0 --storms 9` | 0.9.0 | With all four changes |
| --- | --- | --- |
| `--edges 24 --objects 20000`: two gateways, and 22 edges with about nine slots each | 62, 51, 55 | 42, 36, 36 |
| `--edges 64 --objects 300`, one run | 18 | 17 |

**The fleet's edges had few objects, and for those no gain is shown.** Single storms range from -8 to 110 ms, probably with the collector's cycles.

- 150 edges saturate these cores together with the origins and the profiler, so those runs gave profiles but no times.
- TLS is already native, with records of the largest size, and took 4% of the process. The frame decoder's buffer copies were 1.6% of the process, and were left.
- A filter of each leaf's cache at its parent is the only change that would remove the bytes. It touches the read rule, and was built [later](storm-filters.md).

## Not done

A relay still decodes and sorts every key when it merges nine or more deltas for a child that is behind, at 15 to 27 ns a key (journal/stream-cost.md).

## Mutations

Thirteen mutations of `KeyIdIndex`, `ProbeList`, `BlockIndex`, `EliasFanoBlock` and `RunBlock` each fail `KeyIdIndexTest` or `KeySetTest`, which compare with a bit set or a hash set.
Among them are an added ID that is not listed, a full list that is kept, unsorted probes treated as sorted, a bucket longer than the compared word, and a bucket that runs into the next block.
Six mutations of the gateway's merge and the log's retention each fail `RelayTest` or `FrameLogTest`. A merge that drops IDs at first passed the storm of `PackedRegionTest`, whose ticks of 30 ms left nothing to merge.
The check of a block's highest ID survived at first, and got its own test.
