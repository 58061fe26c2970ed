# The origin's cost per write, fill and storm

One shard at full size has 1.25 million keys, 3,900 single PUTs a second, some thousands of fills a
second, and storms of 47,000 keys in a second. We hoped that this fits one core. It needs two.

## Profile

Thread CPU time of one TLS origin on a virtual machine (AMD EPYC), with 3 regions, 3,900 uniform PUTs and
2,000 reads a second:

| thread | share of a core | largest parts (async-profiler) |
| --- | --- | --- |
| mesh | 20% | kernel sends and wake-ups, TLS |
| lookups | 13% | RocksDB `Get` |
| HTTP | 12% | TLS, about 1,000 wake-ups a second |
| commit | 10% | skip-list inserts, `fdatasync` |
| compiler, flush, GC | 5% | the compiler takes 20% to 27% in the first minute |

System calls are 27% to 40% of the samples. Each subscribed gateway added up to 0.5% of a core (30
subscribers, first compiler tier only). A storm key costs 7 us on the commit thread, and 11 to 12 us with
flush and compaction, so a storm adds 0.55 core-seconds to a base of 0.6.

Roofline: a storm key needs about three cache misses (key index, table slot, value) and a copy of 200 B to
the log, under 1 us. We are at 7 us, and half of that is the search of RocksDB's skip list, a chain of
dependent misses. A hash memtable would remove it, but scans of the change log would then sort the whole
memtable, so it needs separate column families. That was not tried: two cores meet the target.

## Changes

| change | its own gain |
| --- | --- |
| Key index in memory, so that a write reads nothing | A storm costs 6.7 and 7.0 us a key on the commit thread, against 24.5 and 27.3 us while the index is still loading (`StoreBenchmark`; the latter includes the loading). |
| One change-log record per commit, folded into pages later, instead of one store key per ID | By design half the inserts; the alternative was not built. All 1.5 million changed IDs load in 44 to 108 ms. |
| Keep a pipelined connection flowing (below) | Write p99 fell from 0.2 to 10 s, to 30 ms, with four origins on four cores. The load generator also moved to other cores between these runs. |
| 384 KiB of batches per commit instead of 1 MiB | Write p99 in a storm: 28, 37 and 30 ms against 31, 62 and 43 ms. Batch p99: 42, 65 and 41 ms against 50, 121 and 68 ms. Alternating runs, two cores per origin. |
| Eight memtables of 8 MiB, merged at the flush, instead of one of 64 MiB | Commit thread: 5.6, 5.9 and 5.3 us a storm key against 7.7, 8.4 and 7.0, side by side. 16 MiB gave 5.9 to 6.4, and 4 MiB 4.8 to 5.4, but a read tests one Bloom filter per memtable. The other figures here predate this change. |
| Sorting each batch by key | None: 7.3 to 8.1 us. 500 keys share only the levels of the skip list that are cached anyway. Not kept. |
| Transparent huge pages, for the heap or also for `malloc` | None: 6.2 to 8.1 us a key against 6.7 and 7.0. Not kept. |
| One wake-up of each event loop per commit; compaction at low CPU priority; hash index in data blocks | Not measured separately. |

A connection with pipelined PUTs had a median of 35 ms while single probes took 9 ms. `strace` showed the
server switching `EPOLLIN` off until the connection had drained, which takes a tick. It did so at each
DELETE, since the method changed, and the load generator now sends those separately. It also did so for
each write that depends on a tick just ahead of the shard's clock, because a later write could have
overtaken it. Such a write now waits at its position in the queue.

## Many origins on one host

64 origins took 13.5 of a host's 32 cores, with cold caches at each wake-up. The thread figures are ms of
CPU per second, in three consecutive 10 s windows of one run: four origins with different builds side by
side on a busy host, each with 3,900 PUTs and 50 fills a second, 20 ms ticks and six gateways. Equal builds
differed by up to 3% (HTTP), 7% (mesh) and 8% (commit). The compaction figures are us per write, from
`StoreBenchmark` altered to make 8 million Zipf writes to 1.25 million keys.

| change | its own gain | kept |
| --- | --- | --- |
| One buffer for the 204s of a commit (`ResponseBatch`) | HTTP: 59, 55 and 53 against 63, 61 and 57 | yes |
| `bottommost_file_compaction_delay`: RocksDB's log showed each output file being rewritten once the snapshots had closed | Compaction: 1.8, 1.6 and 1.9 against 2.1, 3.1 and 3.2 | yes |
| Compaction after eight flushes instead of four | Compaction: 1.1 and 1.1 against 1.6 and 1.6, for up to 256 MB more on disk | yes |
| A random memtable size of 6 to 10 MiB, because 64 shards that compacted together took 5 to 7 cores | No CPU time. The first flushes of four origins spread over 24 s. | yes |
| Blocks of 16 KiB | Compaction: 1.5 against 1.6, but a lookup takes 24 us against 19 (one run) | no |
| No LZ4 | Compaction: 1.3 against 1.6 (one run), but compressible values would take more disk | no |
| `ShardMetadata` copied from the previous commit instead of loaded | Commit: 2% to 7%, within the noise | no |
| Shaped packets arrive on a 1 ms grid, to share wake-ups | None. Mesh: 80, 84 and 85 against 80, 84 and 84 | no |
| Netty's pooled allocator | None | no |
| `-Dio.netty.allocator.lowMemory=false`, which matters for heaps up to 512 MiB | HTTP: 61, 57 and 55 against 63, 61 and 57. Its memory cost was not measured. | no |
| A `(t, t]` renewal only once a commit has run for 10 ms | Mesh: 89, 81 and 75 against 97, 91 and 84 | yes |
| With that, a repeat that waits 30 ms for the next delta instead of 15 | Mesh: 65, 65 and 69 against 80, 84 and 84 | no |

The last two reduce a 20 ms tick from three datagrams per gateway to one. They change the protocol's
timing: a stamp can be 10 ms older, and a lost datagram is replaced later.

## What still fails

| condition | storm acknowledged, worst of 5 | write p99 |
| --- | --- | --- |
| two cores, warm | 917 to 920 ms (sent over 900 ms) | 28 to 37 ms |
| two cores, first 30 s of the process | 1.2 to 1.4 s | 115 to 168 ms |
| one core, 1 MiB commits | 2.2 s | 637 and 917 ms |

## With three replicas

Folding the change index sent 370 pages of 32 KB through the Raft log every 37 s: 82 B for each write, beside about 190 B of its own. Folding changes no
answer, so each replica now does it on a thread of its own, half as often (`ChangeFolder`). Pages are written before their log records are deleted, and
RocksDB loses only a suffix of unlogged writes, so a replica needs no sync for it. A single copy does sync them: its check for a damaged log compares sequence numbers.

What remains beside a key and its value is about 20 B: lengths, the key ID twice, and the tick. Coding the log's IDs as gaps would save 2 B of 190 and change the store format; not done.

Thread CPU in us a write, at 3,900 TLS writes a second, in the first minute, on a loaded machine. It shows proportions only.

| threads | leader | each follower |
| --- | --- | --- |
| Ratis: log, apply, appenders, transport, probes | 44 | 34 to 37 |
| compiler | 26 | 13 to 22 |
| HTTP | 20 | 1 |
| mesh | 20 | 2 |
| building the commit | 8 | |

Nearly all of it is paid per commit, in wake-ups and system calls, for only 39 writes. Building records is 5% of the leader's Java samples, and no method of the sequencer stands
out, so it was left alone. Fewer hand-offs inside Ratis are the next gain.

## Very large batches

A shard's part of a batch is one commit. The slowest single write beside back-to-back batches of 150 B values, with three replicas on one 32-core
AMD EPYC virtual machine, without TLS, in three runs:

| lines | 500 | 2,000 | 5,000 | 10,000 | 20,000 |
| --- | --- | --- | --- | --- | --- |
| ms | 32, 33, 33 | 28, 25, 30 | 41, 38, 43 | 83, 57, 67 | 186, 81, 100 |

A slightly earlier build, alternating with it, took 111, 61 and 64 ms at 10,000 lines, and 3.4 and 3.6 s beside 900,000 lines of 1 B. In four of the six runs that batch got 503. It
exceeds the queue's limit alone, so one waiting single write was enough to refuse it; a write now counts as 3/4 of the queue at most.

The manual states 10,000 lines as the limit for the storm guard. Refusing more would break released programs, and splitting would break atomicity. The remaining design was not built: stage the rows in
a side table over many commits, publish them with one marker, and move them afterwards. It writes each row twice, must keep key IDs stable under concurrent single writes, and at one
384 KiB step a commit would use about all of the 5 s within which a write must begin its commit.

## Storms and the first minute on real machines

The stand-in is 6 shards of 3 replicas on three 8-core machines, with 6 edges (three at 200 ms and 1% loss), MTU 1,500, 23,400 writes a second and
storms of 281,000 keys sent over 900 ms. Each column is one run; the columns of a pair ran on the same machines. The pairs differ in machines, and
the second has ZGC and an AOT cache of nodes.

| | before | with compression | with compression, second pair | also overlap, follower index, compiler flags |
| --- | --- | --- | --- | --- |
| storms | 8 | 8 | 6 | 10 |
| all acknowledged, worst (1,000 ms) | 1,569 | 1,261 | 1,346 | 962 |
| batch p99 (100 ms) | 594 | 328 | 418 | 94 |
| write p99 in storms (100 ms) | 129 | 112 | 89 | 59 |
| write p99 in the first 20 to 30 s (25 ms) | 43 | 42 | 28 | 21 |
| cores per origin then | 0.69 | 0.67 | 0.55 | 0.42 |

A trace of each commit separates the changes. Before the overlap, one second of a storm on a leader was a serial chain: building 130 ms, compressing 80, waiting for a
follower 500 and applying 210. G1 paused it for 70 of those. The network's floor, 38 MB in 0.44 to 0.74 s, is the wait for the follower.

| change | its own effect |
| --- | --- |
| Zstandard level 1 for commits from 16 KiB | 375 KB become 265 KB, although the values are random base64. It costs 2 ms, and the follower answers in 18 ms instead of 22. LZ4 has no entropy coder and was not tried. |
| Answer a commit before the leader's store has it (`LeaderLog`) | Removes 100 to 260 ms of applying from each second of a storm. The next commit is built on an overlay, which costs about 20 ms. The sequencer still has one open commit, unlike the pipeline that failed. A read of the newest tick can wait for the store, also through a RocksDB write stall. |
| Followers keep the key index (`StandbyKeyIndex`) | Building a commit in the minute of failovers: p50 0.3 and p99 2.3 ms, against 2.7 and 28 ms in the first pair. |
| Submitting to Ratis's division directly; no Dropwizard timers; followers apply every 50 ms | Not measured alone. The first two were 1.3% and 2.3% of the profiles' samples outside the compiler. |
| Random snapshot intervals | Not measured alone. Storms that met a snapshot on their leader were mostly no slower. |
| Not built: send to the second follower lazily | It would save about a tenth of the CPU, but the faster of two followers hides the other's pauses. |

The optimizing compiler was 27% of an origin's samples in its second minute. Code that runs once a commit reaches it only after one to three minutes, and until then runs with profiling.
Milliseconds of CPU a second for three replicas at 3,900 writes a second, in seconds 50 to 90 on a loaded machine, one run each, side by side in pairs:

| flags | total | C2 |
| --- | --- | --- |
| defaults | 1,323 | 312 |
| less inlining | 1,152 | 100 |
| also thresholds 3 to 8 times lower, chosen | 1,006 | 49 |
| C1 only, which lacks the AES-GCM intrinsics | 1,107 | 0 |

The rest of the profile is flat: RocksDB's insert is 9%, TLS between replicas 7%, and no other part 5%. Peak
performance after hours under these flags was not measured.

Against `43a08f9` on one stand-in, one run each, seconds 10 to 40 of the load: 404 and 302 us of CPU a write over all three replicas, fills included, and a write p99 of 57.7 and 24.6 ms.

All three origin machines lost power, and the replicas' memory files, at 23,400 writes a second. A separate writer had 11,447 keys acknowledged up to that instant, and read every one back
after a restart of 20 s. Two earlier cuts under only that writer lost none of 35,180.

## The size of the Raft log

Ratis 3.3.1 does purge, but we had told it to keep 1,024 entries behind each snapshot: 1 GiB of 1 MiB values. Keeping none would send a whole snapshot to a follower that lags
by a moment. The state machine now reports its previous snapshot as the purge point, which bounds the log in bytes.

## How close a commit is to its floor

These runs used the stand-in with 4 edges. The machines were slower than the earlier ones, and their CPU steal moved between 0% and 60% within minutes. Three consecutive runs
of different builds gave a write p99 of 28, 34 and 32 ms, which followed the steal and not the build. So one build switched its variants by the wall clock, every 0.5 to 8 s, for 160 s.
The table has the 65,000 commits of the leaders on the two machines with at most 3% steal. A write's time is computed from the commits, for uniform arrivals at the leader, and excludes HTTP.

| variant, off and on | commit p50, ms | commit p99 | write p99 | kept |
| --- | --- | --- | --- | --- |
| The appender that finds a majority answers, without three wake-ups and the leader's own sync (`620df17`) | 6.0, 5.6 | 11.4, 11.0 | 19.1, 18.7 | no: 200 lines in the commit protocol |
| Flushes and compactions limited to 16 MiB/s, rising with the backlog (`4b29640`) | 5.9, 5.8 | 11.1, 11.3 | 18.7, 19.1 | no |
| Zstandard from 2 KiB | 5.8, 5.9 | 11.2, 11.2 | 18.9, 18.9 | no |
| The slower follower is sent each entry 2 ms later | 5.8, 5.9 | 11.1, 11.4 | 18.7, 19.2 | no |
| A random preallocation size, so that replicas extend their logs at different entries (by shard, not by time) | 5.9, 5.8 | 11.2, 11.2 | not computed | no |

With the third machine, at 31% steal, the early answer lowered the commit p99 from 53 to 47 ms. The clients' write p99 was 21 and 22 ms on the quiet machines, and 461 ms on that one.

**The floor.** A Python program on the same machines, some minutes later, sent 8 KB from two leaders on each machine to both peers every 10 ms, and waited for the first `fdatasync`.
It took 4.0 to 5.4 ms at the median and 6.7 to 11.5 ms at p99. A commit is thus within 2 ms of moving its bytes. With up to 10 ms of waiting for the tick and about 2 ms in HTTP and the client,
the floor of the write p99 is near 20 ms, and 25 ms leaves no room for a stolen time slice. The remaining lever is the tick, at 35% more CPU for 5 ms.

**The profile** of one origin machine, in ms of CPU a second: Ratis 714, mesh 412, HTTP 402, the replicas' links and probes 339, building and storing commits 221 (with the early answer), compiler 86.
The tunnel took 727 and the load generator 247. The median commit waits 0.1 ms for its thread, is built in 0.3 ms, replicates in 5.4 to 6.3 ms, and returns in 0.1 ms.

At `1048f9a`, on other machines with 1% to 10% steal, the write p99 was 33.5 ms right after the preload and 29.4 ms in the second minute after a restart. **The target of 25 ms is missed.**
The second run used 340 us of CPU a write over all three replicas; the first set of machines gave 320 us.

Since `f0d05f8` a commit stores only a key's last value, and since `3f01607` positions are reported to leaders only, spread over the second. Their measurements were lost.

## Storms after a restart

Each row is ten storms, of which the first followed a restart of every node and 10 s of load. A trace of the first row shows a serial chain of 27 commits of 340 KB: 8 ms to build each and 28 ms to replicate it,
10 ms of those in the follower's append. That is 1.0 s for a storm that is sent over 0.9 s, against the network's floor of 0.44 to 0.74 s.
In the first storm, building took up to 2.0 s in all instead of 0.25 s. The key index loaded only inside commits, which takes 16 s, so we attribute that to reads of the store. It now also loads between commits.

| build | machines | all acknowledged: median; worst, ms | write p99, ms |
| --- | --- | --- | --- |
| index loaded inside commits, with the early answer and the rate limit | first set, up to 7% steal | 1,197; 3,488 | 242 |
| also between commits, and archived lambdas | first set, up to 19% steal | 1,345; 2,464 | 180 |
| the same, `1048f9a` | second set, up to 6% steal | 1,151; 2,322 | 180 |

**The target of 1 s is missed**, and the change was not measured alone. The last row has no trace, so the cause of its worst storm is unknown; cold code is the likely one.
That build also had `c707b4b`, which was later found to slow saturated threads.
Not built: sending a large commit in pieces, so that compression, the network and the follower's disk overlap.
