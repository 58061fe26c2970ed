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

MEASUREMENTS

## Mutations

Each fails a test of `SlotLogTest` or, by model checking, `SlotLogConcurrencyTest` ([mutations.md](mutations.md)).

## What failed

- **A snapshot exhausted the heap.** Its budget counted only fetched values, because held ones used to be in the heap already. `LargeValuesIT` found it, after the change had been merged.
- **A mutation that cannot be detected.** Without the check of the tail, a reader may use the old address of a moved record, which deltas no longer close. That is harmless: it loaded the received tick before it found that address.
- **The randomized test never made a compaction overtake the cursor,** so skipping every moved record survived it. That has a direct test now.
- Lincheck cannot run a hash function that reads a byte array through a view, so keys are hashed as characters.
- The simulator's logs first had 256 B for each entry of its caches. Large values then evicted keys in scenarios that assume no eviction, and one seed in 120 reported a repeated body. They have 4 KiB now.
