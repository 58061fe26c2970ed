# Admitting reads

The target: overload costs only the excess reads, refusals take at most 100 ms, and hits keep a p99 of 50 ms. `candor-bench/misses/measure.py overload --rate 30000` sends an open-loop flood of unknown keys over 64 pipelined connections to an edge on one core. The figures in the table are from a machine with a load average of 50 to 90, so only their order means anything.

| Design | Result |
| --- | --- |
| Only a fixed limit of 65,536 waiting keys | On a fleet at twice its capacity, 39% of the reads were served. |
| CoDel on the queue in front of the read thread, with a limit from Little's law | That queue is rarely the bottleneck. Reads waited for owners or in HTTP loops: served and refused reads both took 0.6 to 1.7 s at the median, and hits up to 498 ms at p99. A client's connections were all held, so its hits queued behind misses. |
| A limit on the keys in progress, set by the delay of finished reads (chosen) | Medians of 50 to 400 ms, and single rounds of 1 s. |
| The same, with cheap refusals and bounded reads (below) | Refusals 25 to 65 ms at the median and 150 to 210 at p99; hits 12 to 19 ms at p99; nothing unanswered. |

## The limit

`ReadQueue` times each read from the HTTP thread back to it, and `ReadLimiter` counts windows of 100 ms in which most reads were late.

- **The majority, not the slowest.** One paused owner makes a minority late, and must not cause refusals for the other shards. A limit for each shard would have about 4 samples a window at 64 shards.
- **The round trip is subtracted,** with the lease's age as its estimate. Otherwise a distant region would always count as overloaded.
- **A slow onset.** A takeover or a storm makes every read late for some hundred milliseconds, and those reads must be served. Waiting even 0.8 s let a flood build a 2 s backlog, so a backlog that is large and still growing starts the limit after 0.2 s.
- **The limit outlives the lateness.** CoDel leaves its dropping state at the first timely read, and a flood would then rebuild the queue. The limit ends after 1 s without a refusal.
- **A high minimum.** The first version began after 0.8 s and went down to 256 keys, or to 32 when the edge's own threads were late. On a fleet at only 260 reads/s an edge, 0.6% to 1.1% of the reads then failed during a pause and a storm, with thousands refused as `overloaded`: lateness alone does not show that refusing helps. The limit now begins after 2 s and stays at 1,024 keys or more. The table is from the first version, and the fleet has not run the second.

## What a refusal costs

At 40,000 reads/s the limit alone served almost nothing. A third of the HTTP threads' time was one `send` for each 503, and a tenth its JSON. The answers to one socket read now share a flush, and the body is encoded once. A connection reads 8 KiB in each turn of its loop, down from 1 MiB. These three were measured only together.

The same run showed a defect of the [shared loop](miss-path.md): the flood's connections stayed on the read thread, whose CPU share was low only because the core was full, and leases lapsed. They now leave after 500 requests in 100 ms.

## Not solved

A refusal on a pipelined connection waits for the admitted reads before it, so its p99 follows theirs. Time in the kernel's socket buffers is not measured. An owner does not shed other edges' queries by their delay.
