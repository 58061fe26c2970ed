# Applying the stream to the cache

An edge has 5% of a core for 250,000 invalidations a second: 200 ns a key, sockets included. With a
million objects cached out of 80 million, 98.75% of the IDs in the stream match nothing.

Method: a scratch harness around `DeltaReceiver` and `EntryStore` with a million entries on 64 shards.
Each round applies 64 deltas of 39 uniform IDs and 12 dependencies, after a 5 ms sleep. The machine was
overloaded (load 50 on 32 cores), so each round began with cold caches: this is a worst case. Thread CPU
time, old and new alternately, last of five rounds of 400.

| index | ns a key, three runs |
| --- | --- |
| hash table probed after each decoded ID | 312, 256, 264 |
| a folded bitmap tested for 64 IDs at a time without a branch, then the table | 176, 182, 107 |

The table's probe branches on the loaded slot, so its cache misses run one after another. The bitmap's
misses overlap. It costs 8 to 16 bytes per cached object. An exact bitmap would cost 12 MB per edge at 80
million keys however few objects are cached, which rules out many edges in one process.

The floor is decoding (about 24 ns a key) plus one overlapped miss. The rest is spent per delta, on cold
queue and stream objects.

## The cost per delta

With 25 edges in one JVM, a delta cost 5.6 us even when it was empty. Each one touched the queues, blocks and
history of its shard, all cold, and stored references into old objects, which G1 then rescanned. In the profile,
decoding and applying had 36% and the collector 15%.

Method: `candor bench stream --edges 25 --separate-edges 0 --objects 0`, with `silence_ms=150`, two mesh threads and
transparent huge pages. The two variants of a row ran at the same time, at a load of 33 to 170 on 32 cores, so compare
only within a pair. The figure is the mean edge, four gateways included. Most rows have fewer than three pairs: we
discarded four in which a starved variant did not follow the stream. Differences under 5% may be noise.

| Change | % of a core, before and after | Kept |
| --- | --- | --- |
| Receipts and constraints in arrays that all shards share; no reference stores; release stores | 5.33, 4.42; 5.57, 4.54 | yes |
| History buffers reused; pending deltas in one short-lived `Bundle` | 4.29, 4.11 | yes |
| A short loop that loads each shard's state before the push is applied | 4.27, 4.12 | no |
| No history on leaves | 4.04, 3.83; 4.11, 3.72 | yes |
| No more relays in a level than its fanout needs | not measured alone | yes |
| **All that were kept, with the merge below** | **4.90, 3.57** | |

The goal was half, and the gain is 27%. It does not carry over to a leaf with its own process and a full cache
([mesh-tuning.md](mesh-tuning.md)).

We had expected the loading loop to make the misses of 32 shards overlap. It only moved them: the loop took about 8%
of the profile. The shared receipt log, which writes consecutive memory, fell below 1%. We suspect page walks under nested
paging, but have no counters to show it. Fewer relays raised a simulated storm's excess p99 from 20.5 to 21.8 ms.

What remains is spread thin. In the last profile, taken before leaves lost their history, system calls had about 20%,
encryption 10%, decoding 9%, the gateways' merging of old history 5% and the collector 6%.

## Merging key sets

A gateway with a gap was often found merging its reorder buffer. From 1,250 IDs on, a merge sorted through a bitmap of
the whole ID range: 190 KB to allocate, clear and scan twice. Thread CPU in ns per ID, the best of six warm rounds:

| Sets x IDs | 4 x 39 | 32 x 39 | 48 x 39 | 160 x 39 | 8 x 1,250 | 4 x 10,000 |
| --- | --- | --- | --- | --- | --- | --- |
| Bitmap up to 16 words per ID | 32 | 33 | 45 | 30 | 33 | 30 |
| Up to 1 word | 25 | 22 | 28 | 25 | 44 | 32 |
| **Up to 3 words, and one store per Rice code** | 24 | 21 | 15 | 17 | 27 | 21 |
