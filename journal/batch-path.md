# A storm key without objects

**Problem.** A storm cost about 18 us of origin CPU a key over three replicas, and the target is 5. Parsing and building took about 1.5 us of that and
allocated 1.5 KB: a token string, a `Change`, a map entry, a store key, a `Fill` with two nested records and an offer. Each follower copied every key and value again for its key index.

**Roofline.** One pass over 150 B, one copy of it, two hashes of the key and one cache miss in the key index: about 0.2 us.
A prototype for ASCII lines without escapes, of existing keys only, took 0.62 to 0.88 us with the write buffer's insert, against 3.3 to 5.5 us with RocksDB's.

## Decision

A batch is columns of keys and ranges of its body (`ChangeBatch`), and PUTs, purges and PostgreSQL rows are wrapped in the same type. The commit's byte layout is unchanged.

| Option | Verdict |
| --- | --- |
| A scanner for valid batches, and Jackson for all others | Chosen. Errors keep one source. A differential test changes each byte of seven batches to each value. The scanner also decodes escapes and base64, since real values are JSON and the Java client sends base64. |
| A complete parser of our own | Not built. It would repeat Jackson's messages, UTF-16 and UTF-32 for no gain on valid input. |
| No string for a key | Not built. Routes, placement, withholding and push policies match strings, and share that code with an edge's hit path. Creating it is about 0.02 us in the profile. |
| Store every change of a key, and let the last one win | Not built. A hot key would cost a record for each write. |

A conditional batch still creates objects, and reads the store. Creates and deletes allocate their store key, and a base64 value its decoded array.

## Each step's gain

Thread CPU in ns a key, for 1.25 million indexed keys and batches of 500, without a store or a network. Old (`94aecb1d`) and new alternated three times, on three cores of a
32-core AMD EPYC virtual machine at a load of 38, with the origin's collector and inlining flags. Each figure is a median of seven rounds.

| Step | Old | New |
| --- | --- | --- |
| Parse plain values | 404, 464, 342 | 234, 227, 278 |
| Parse JSON values with escapes and a content type | 883, 776, 532 | 536, 423, **656** |
| Parse base64 | 617, 635, 468 | 375, 384, 434 |
| Build the commit, existing keys | 1,243, 954, 946 | 372, 402, 526 |
| Build the commit, new keys | 1,023, 1,153, 973 | 571, 511, 746 |
| A follower's key index | 758, 615, 679 | 167, 168, 234 |
| Bytes allocated to parse and build plain values | 1,540 to 1,561 | 432 to 434 |

Together that is 2.6 to 3.2 us before and 0.9 to 1.3 us now, for a leader and two followers. The columns and the prefetch of index slots were not measured apart.

A profile of a single copy then showed the following, in us a storm key. These were changed together, and their gains were not measured alone.

| Cost | us | Change |
| --- | --- | --- |
| Four burst bit sets, read in turn | 0.45 | Four flags a hash in one array, prefetched for each tick |
| Two interest bit sets, for each region | 0.14 | One set for both periods, read without a dependent branch |
| The response's JSON mapper, which runs once a batch | 0.26 | A joined string |
| Copying a batch of one shard into its part | 0.1 | The batch is its own part |
| Hash tables of the change log's fold, on each replica | 0.11 | A list for each page |

## What remains

**The target of 5 us is missed.** One run with the write buffer: three replicas, TLS, 500,000 keys, 3,900 writes and 2,000 reads a second, and 846,000 storm keys at 47,000 a second.
The origins, one edge and the generator shared three cores, at a machine load of 42 to 50. The steady load's CPU is subtracted, and the compiler is excluded. The run failed its latency guards, with a write p99 of 168 ms.

| Threads | us a storm key |
| --- | --- |
| Sorting and writing the buffer's table, at snapshots | 6.1 |
| RocksDB's compaction | 5.1 |
| Ratis: indexing, decompression, log | 2.6 |
| Collector | 1.6 |
| Commit, of which Zstandard is 0.8 | 1.3 |
| HTTP and TLS | 1.0 |
| Mesh, with pushes to one region | 0.9 |
| Parser | 0.6 |
| Fold | 0.5 |
| Total, with the other threads | 19.4 |

The first two rows can follow a short storm instead of running in it. The flush misses the cache for each key in the sort's `readKeyPrefix`, and again in `SstFileWriter.put`.
`cluster up` starts with a small heap, so `HeapSizer` keeps the soft limit near 256 MiB: a single copy collected about once a second in a storm, and after each collection every compiled method enters a slow barrier once.

## What failed

- Subtracting a steady run from a run with a storm every 3 s gave 23.5 us a key for the new code and 12.1 for the old, with negative terms. The steady cost moved by more than the storms added.
- `itimer` samples gave the lookup threads more than the HTTP threads, which used three times their CPU. The `cpu` event agrees with the scheduler's counters.
- We expected the HTTP loop's 1,000 wake-ups a second to be most of its cost. With the writer sending every 1, 3 and 5 ms, a PUT cost the loop 38 and 34, 33 and 29, and 26 and 27 us,
  of about 100 us on a single copy. Pausing the loop between ticks would gain under a tenth, and a late wake-up would delay its writes by a tick, so it was not built. The rest is spread over Netty's decoder, TLS and the response.
