# The hit path

The targets: twice Varnish's and 1.5 times nginx's cache hits per core for 1 KiB bodies, a p99 no
worse at equal load, and 300 B per object above its body. [Performance](../docs/performance.md)
has the final table.

Unless stated otherwise, figures are from `candor bench serving --cores 1 --sizes 1024 --seconds 1
--rounds 5` on an otherwise idle virtual machine with 32 AMD EPYC cores. "Busy" marks the same kind
of machine at a load average of 40 to 110. Even the idle one varies by 10% or more between rounds,
so small gains were also measured as the HTTP thread's user time divided by its kernel time, which
contention changes much less.

## Roofline

Without pipelining, a hit needs one `recv` and one `send`. On loopback, `send` also runs the
client's TCP input and wakes the client. `--servers fixed` does only that, with one prepared
response and no parsing: **101,000 hits/s, 10 µs each**. Side by side it is about twice nginx's
cache, so 2x nginx would leave nothing for parsing, the lookup or the mesh.

## Profile

A hit before the changes below, as a share of the edge's CPU time (async-profiler, busy):

| part | share |
| --- | --- |
| `send` | 55% |
| `recv`, `epoll_wait` | 9% |
| JIT compiler, after 9 s of load | 10% |
| allocating the response and copying the body | 5% |
| cache lookup and read rule; mostly cache misses on the map's node and the key | 4% |
| encoding the head | 0.6% |
| the rest: Netty's pipeline, parsing, the mesh thread | 16% |

The path already skipped Netty's HTTP message objects: `DirectRequest` parses in place, and
`HitEncoder` joins fragments that are encoded once. The gain of that step alone was not recorded.
No reader waits for a lock. Caffeine records an access in a lossy buffer, and a reader drains it
only if `tryLock` succeeds.

## Each change by itself

Commit `555e5cd` has the variants behind `-Dexperiment.*` properties.

| change | hits/s, median (range) | user ÷ kernel, two runs, busy | kept |
| --- | --- | --- | --- |
| none | 70,700 (33,100 to 83,100) | 0.326, 0.338 | |
| one response buffer per thread (`buffer`) | 81,600 (39,100 to 88,200) | 0.303, 0.322 | yes |
| no leak sampling in Netty | 78,100 (38,500 to 79,500) | 0.314, 0.284 | yes |
| compact object headers | | 0.328, 0.315 | yes, for memory |
| `buffer`, and `send` called without the pipeline (`send`) | 82,600 (71,500 to 87,000) | | no |
| each entry keeps its whole encoded response (`encoded`) | 75,800 (69,300 to 87,600) | | no |
| flush after the loop's batch of reads (`defer`) | 74,800 (42,200 to 83,300) | | no |
| Netty's pooled allocator in place of the adaptive one | | 0.346, 0.333 | no |
| transparent huge pages | | 0.341, 0.344 | no |

Every median lies inside the unchanged build's range. The ratios put the first two changes at about
2% of a hit each, and that is the better estimate.

- **Whole encoded responses** were expected to win, and did not. The head is 0.6% of a hit, and the
  cost of the copy is the cache miss on the body, which the kernel then takes instead. With 50 KB
  bodies it was 30,100 hits/s either way (busy). It would also double an object's memory.
- **Deferred flushes** were meant to save wake-ups of the client. With 50 KB bodies they lost 28%
  (busy), probably because a batch of responses no longer fits the L2 cache.
- **Calling `send` directly** adds nothing measurable to the shared buffer, and bypasses TLS.

### Private routes

| change | gain |
| --- | --- |
| cache verified JWTs by the whole `Authorization` field, not by the extracted token | two copies and 1,000 B of allocation less per hit |
| scan field values 8 bytes at a time (`scan`) | 28,100 to 29,100 hits/s, within the noise; the byte loop was 2.7% of the threads' profile |

A hit now allocates about 75 B in cleartext (the key's `String`), 390 B over TLS (the rest is in
Netty's TLS engine) and 950 B with a JWT. It was 107 B in cleartext and 2,200 B with a JWT.

## epoll against io_uring

`http.io_uring: true` uses multishot receives into a buffer ring, and submits a batch of sends with
one system call.

| hits/s | epoll | io_uring |
| --- | --- | --- |
| 1 KiB, busy | 61,200 | 53,300 |
| 50 KB, busy | 30,100 | 22,000 |
| 1 KiB, TLS and JWT | 28,100 | 23,900 |

Entering the kernel is only about 1% of a hit; the TCP work behind it is the same. io_uring also
defers every send, so it cannot reuse one buffer. epoll stays the default.

## The tail: a missed target

At 10,000 reads/s a core, Candor's median is the lowest, but its p99 was above nginx's in eight of
nine configurations: 3.2 against 1.5 ms for 1 KiB on one core, and 5.0 against 1.0 ms with TLS.

In 10 s of such a TLS run (busy) there was no safepoint, and the C2 compiler used 0.95 s of the one
core, a minute after the start. The log shows it recompiling Netty's and our methods after
uncommon traps. A request that arrives meanwhile waits for the compiler's time slice, which is the
likely cause, but not a proven one. Running the compiler at nice 19 did not help: over seven rounds
the p99 was 1.7 ms, against 0.63 ms unchanged and 0.60 ms for nginx. In that run the unchanged edge
had idled for another 35 s before it was measured. An edge that has run for an hour was not measured.

The 56 ms for 50 KB bodies on four cores, where Varnish had 25 ms and nginx 3 ms, is unexplained.

## Memory per object

`candor bench serving --memory --sizes 100 --keys 200000` gives **293 B** of live heap above the
body, including a 24-byte key; Varnish grows by 1,035 B. A class histogram put the first version at
about 313 B. Compact object headers save 8 B each on the entry, its version and the map's node.
The figure needs compressed references: a heap below 32 GB, and a collector other than ZGC.

Under ZGC it was 342 B. Keeping the fields of the value and its version in the entry, and a load factor of 0.8 in the key ID index, brought it to **294 B** (one run; the two were measured together).

## Mistakes in measuring

- A 6 s warm-up showed Candor at 0.74 times nginx (busy). After 9 s the C2 compiler still took 20%
  of the one core, which explains the lowest rounds above. The warm-up is now 30 runs of 1 s.
- Once the latency probe sent a token, Varnish passed each request to its backend. The check that
  fails a run on any miss caught it.

## Not tried

- `sendfile` from a memory file for large bodies. nginx copies no body, and Candor copies it twice.
- A direct path for HTTP/2 was [built later](http2-hits.md). Without it and with four streams per
  connection a hit cost 29 µs, against 34 µs for HTTP/1.1 over TLS (busy, one run each).

## The search for a regression since 0.6.0

0.6.0 had measured 1.35 to 1.53 times nginx, and later builds 1.2 to 1.3, in different runs. **Side by side, no regression shows.**
All servers ran at once, and took turns on one core for rounds of 1 s, with `wrk` on two others: 96 connections, 1,000 keys of 1 KiB, cleartext. The machine had a load of 25 to 45.
Each edge also had a page route. The figures are medians of the CPU time for a hit in us, and one server's rounds vary by up to 80%.

| Set of processes | Rounds | 0.6.0 | 0.10.0 | 0.11.0 | `ca163b11` | nginx | Fixed reply in C |
| --- | --- | --- | --- | --- | --- | --- | --- |
| First, keys | 9 | 12.9 | 13.0 | 13.4 | | 18.5 | 8.0 |
| First, keys, later | 12 | 12.2 | 11.0 | 12.5 | | 16.4 | 7.6 |
| First, pages | 5 | 14.0 | 13.9 | 14.2 | | | |
| Second, keys | 11 | 13.8 | 14.2 | | 13.9 | 17.8 | 8.1 |
| Second, pages | 7 | 11.6 | 13.0 | | 11.8 | 17.1 | |

0.6.0 itself had 1.26 to 1.44 times nginx's rate here, so the ratio moves with the run, and not with the version. User code had 35% of the samples in 0.6.0, 31% in 0.10.0 and 29% in 0.11.0.
The checks that 0.11.0 added (`PathCheck`, and `BodyPolicy` with its prefix comparisons) had 4 of 7,963 samples.

### Why twice nginx is out of reach

The C program calls `epoll_wait`, `recv` and `send`, and parses nothing. It takes 7.6 to 8.1 us, 98% of it in the kernel, and reaches 2.1 to 2.2 times nginx's rate (1.9 in one noisier set). Twice nginx leaves under 1 us for everything else.
With io_uring, multishot receives and one submission for each batch, it took the same 7.6 us.

| Part of a hit in 0.11.0 | Share | us of 12.5 |
| --- | --- | --- |
| `send`, which on loopback also runs the client's TCP input; waking the client is 13% of the hit | 58% | 7.2 |
| `recv` and `epoll_wait` | 13% | 1.6 |
| Netty's transport and pipeline, JNI and the parser | 11% | 1.4 |
| The cache lookup and the read rule, mostly cache misses | 4.4% | 0.6 |
| Encoding the head, and copying the body | 3.5% | 0.4 |
| Routing, access checks, metrics and clocks | 4.2% | 0.5 |
| The stream's threads and the collector | 6% | 0.8 |

**With no user time at all, the edge would reach about 1.9 times nginx.** Removing all of Candor's handlers would give 1.5. No single Java method has 2%, so none was tuned.

Deferred flushes were tried again, this time with a ring of small buffers that stay in the cache, to save wake-ups of the client. Batches of 8 and 32 took 0.99 and 0.97 of the CPU time in nine rounds, which is noise. They were dropped.
