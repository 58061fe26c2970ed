# The access log, the latency histogram and SIGHUP

## Cost for a hit

One handler around the client port times each response. Hits stay on the direct path, also with the log on. Lines are formatted and
written by another thread, in batches of 10 ms; a full queue drops lines, so a slow disk delays no read.

`candor bench serving --servers candor --cores 1 --sizes 1024 --rounds 7 --seconds 1 --latency-rate 0`, on an otherwise idle 32-core
AMD EPYC virtual machine. Four alternating runs; each figure is a median of 7 rounds, in thousands of hits a second:

| Build | Runs | Median |
| --- | --- | --- |
| before | 76.2, 78.0, 73.4, 80.8 | 77.1 |
| with the histogram (the default) | 62.6, 82.7, 85.4, 81.9 | 82.3 |
| with the access log too | 62.5, 64.0, 63.6, 61.2 | 63.0 |

The histogram's cost is below the noise. The log costs about 3 µs a line, a fifth of a saturated core, because the writer shares the
edge's one core here. It is off by default. Neither the log's share on the HTTP thread nor the cost for a miss was measured.
Agrona's lock-free queue was tried first, and needs `jdk.internal.misc` opened; `LinkedBlockingQueue` replaced it.

## Replacing routes

A request consults the routes twice: to choose between a stored key and an upstream, and to authorize. With a plain volatile swap in between,
a private key could be served under the new, public rule of an upstream. Passing one snapshot through every handler would change the hit
path. Instead the swap runs while all HTTP threads wait at a barrier, which costs nothing between reloads.

Two things outlive a reload. A watch checks all its keys again. A cached page has its route's claim and cookie rule in its key, so that
tightening a route also hides the copies that other edges hold. Placement is refused, because nodes compare it when they connect.
