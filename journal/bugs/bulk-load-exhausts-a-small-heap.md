# A bulk load exhausts an origin's small heap

**How it showed.** In one of three full test runs, the origin of `PostgresCopyIT` ran out of its 256 MiB during a transaction of 2 million rows, after a copy of a million.
A script with that load ended the origin in one of three runs. Version 0.8.0 survived three, but with as many allocation stalls (about 1,500), so it was as near the limit.

**Cause.** The key index took 64 MiB, and the ticks of the changed IDs 26. Flushed write buffers stay reachable from the snapshots of the last 3 s, and nothing bounds their indexes: about 120 MB here, by subtraction from a class histogram. A faster load keeps more of them.

**Change.** Below a heap of 512 MiB, the key index gets 1/16 of it, not 1/4. Two histograms then showed 188 and 207 MB live, and six runs of six survived. The cost is a read of the store for each write of a further key.
The [pause of flushes and the wider sort](../commit-cost.md) were withdrawn too, as a precaution: both use more heap, and their gains were within the noise. Neither was shown to be the cause.

**Open.** This adds margin, and is no bound. Writers should wait while the flushed buffers exceed a share of the heap, without delaying ticks.
