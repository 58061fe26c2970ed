# A bulk load exhausts an origin's small heap

**How it showed.** In one of three full test runs, the origin of `PostgresCopyIT` ran out of its 256 MiB during a transaction of 2 million rows, after a copy of a million.
A script with that load ended the origin in one of three runs. Version 0.8.0 survived three, but with as many allocation stalls (about 1,500), so it was as near the limit.

**Cause.** The key index took 64 MiB, and the ticks of the changed IDs 26. Flushed write buffers stayed reachable from the snapshots of the last 3 s, and nothing bounded their indexes: about 120 MB here, by subtraction from a class histogram. A faster load kept more of them.

**First change, in 0.9.0.** Below a heap of 512 MiB, the key index got 1/16 of it, not 1/4. Two histograms then showed 188 and 207 MB live. That added margin, and was no bound.
The [pause of flushes and the wider sort](../commit-cost.md) were withdrawn too, as a precaution. Neither was shown to be the cause.

**Fix.** A buffer's entries and hash slots are now outside the heap, with its mutations, and so is the order of its keys once it is flushed. The key index has its quarter again.
In `WriteBufferTest`, snapshots of five flushed buffers with a million keys kept 65 MB of the heap, and now keep under 3.
In one run of the two bulk loads of `PostgresCopyIT`, the old generation had at most 109 MB live, with 104 allocation stalls.

**Rejected: writers wait while flushed buffers exceed a share of the heap.** An eighth of 256 MiB would allow 150,000 rows a second, and a large transaction's table is refused until its last row.
The PostgreSQL source also holds a snapshot while it writes, so it could have waited for itself.

**What remains.** The writes of the last 3 s take memory outside the heap, now about 60 B more for each. Only the flush's speed limits them.
