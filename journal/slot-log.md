# The slot log

## Problem

An owner and its followers kept each version as heap objects in the edge's cache. One whole shard made a full collection take 4.7 s of CPU, and the heap had to be three times `edge.cache_size`.
Replaced versions needed pins, each follower had queues with three byte budgets, and a new follower needed a scan of the whole cache. A prototype of a packed log took 1.0 us a push against 2.8, and 20 ms a collection.

## Decision

`SlotLog` is an append-only log in pages of 16 KiB outside the heap ([docs](../docs/contributing/fills.md#the-slot-log)). The heap cache keeps only what the edge's own clients read, so pages, watches and hits are unchanged.

| Choice | Instead of | Why |
| --- | --- | --- |
| Pages from a pool, taken as needed | The prototype's one circular buffer | Dozens of edges share a JVM, and most hold no slot. Records span pages, so large values need no size classes. |
| A shared arena | Direct buffers that the collector frees | Those count against the heap's size, and are freed only when a heap that no longer grows is collected. |
| Extendible hashing in the same pages | An array by key ID, and one table of keys | The array takes 10 MB for a slot with one key, and a table of millions of keys would stop the edge for its rehash. |
| A reader validates the tail after its copy | Reference counts or epochs | Readers write nothing. A miss may be spurious, because the control thread decides it again. |
| Reads are sampled into 256 cells | A CLOCK bit that readers set | A reader's write could land in a page that was just reused. |
| A record is opened only when it is appended | Reopening in place | Each ID's list then descends by address, so the tail ends it without a search. |
| A cursor with two addresses | One address that trails by 1.5 s | All keys changed in those 1.5 s would wait for a paused owner, not only the hot ones. |

A record has a header of 64 B, and the two indexes take 21 to 43 B a key.

## Measurements

`candor-bench/slots/PushCost.java` runs an owner and two followers with 1.25 million keys each, without sockets or encryption. Old and new ran once, side by side on two cores each, while the
machine's load average was 60 to 100. Only the ratios mean much.

| | `94aecb1d` | The log |
| --- | --- | --- |
| A push with its copies and deltas at all three edges, us of their thread (four rounds) | 30.5 to 31.8 | 13.9 to 17.4 |
| A full collection with three whole shards, ms of CPU | 20,780 | 90; 150 in a profiled run |
| Heap, MB | 1,870 | 60 |

**The collection meets its target of 0.1 s for one shard. The push misses its 6 us.** Over half of the samples are at loads from the indexes and from the replaced record, about six cache misses for each holder.

The lookups of a record, a copy or a delta now overlap their misses in batches of 64, as `ResidencyFilter` does, and key IDs have a cheaper hash. In three alternating runs on a busy machine, the mean of four rounds was
11.9, 10.9 and 11.0 us before, and 6.3, 8.9 and 8.1 us after; the later build also had unrelated changes. **That still misses 6 us.** The rest is spread over compaction, encoding the copies and the pages' own objects, which cost a miss each.

## Mutations

Each fails a test of `SlotLogTest` or, by model checking, `SlotLogConcurrencyTest` ([mutations.md](mutations.md)).

## What failed

- **A snapshot exhausted the heap.** Its budget counted only fetched values, because held ones used to be in the heap already. `LargeValuesIT` found it, after the change had been merged.
- **A mutation that cannot be detected.** Without the check of the tail, a reader may use the old address of a moved record, which deltas no longer close. That is harmless: it loaded the received tick before it found that address.
- **The randomized test never made a compaction overtake the cursor,** so skipping every moved record survived it. That has a direct test now.
- **An eviction that the follower never saw.** The old queues carried every version to the standby, which then evicted it itself and could say so. A cursor skips what the tail has taken, so a new owner's refetch was logged
  as `owner_changed`. That failed 5 of 120 seeds of `--faults stalls --shards 5`, and none of the 600 default seeds before the merge. A copy now carries the evicted keys whenever the tail has overtaken its cursor.
- Lincheck cannot run a hash function that reads a byte array through a view, so keys are hashed as characters.
- The simulator's logs first had 256 B for each entry of its caches. Large values then evicted keys in scenarios that assume no eviction, and one seed in 120 reported a repeated body. They have 4 KiB now.
