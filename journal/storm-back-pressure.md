# Back-pressure on storms

Merging bounds the memory that a storm takes, but not its CPU time. When the edges could not follow, every lease stayed lapsed until the
storm ended, so one bulk writer could stop the reads of every region.

| Option | Result |
| --- | --- |
| A fixed limit on the batch rate | Not built: it would have to exceed 3 million keys a second |
| Acknowledgements on tree links, with merging per child | Not built: a merge costs 14 to 29 ns an ID, and decoding 4 to 5 |
| Longer ticks while the mesh lags | Not built: it delays single writes too |
| **Gateways report their lease's age, and an origin slows batches while most of them lag** | Built. A slow or partitioned minority slows no writer |

A storm of 30 million keys at [full size on one machine](release-figures.md#full-size-on-one-machine), measured for 90 s. One run each; none violated a promise.

| Build | Reads served | Storm acknowledged | Write p99 |
| --- | --- | --- | --- |
| Without back-pressure | 69%; under a third for 30 s | 33 s | 13.4 s |
| With it, and with [cheaper origins](origin-write-path.md) | 95% | 84% of the keys after 37 s, when the client's timeout of 10 s had abandoned the rest | 4.8 s |
| `5ff9804`, with a client that waits, after 35 minutes of load | 85% | 75 s | 11.8 s |

The last run kept the machine 98% busy, and was not profiled. Compaction after its 500 million earlier writes is one possible cause, but later runs
without a storm were slower too.
For a heal during a first storm, back-pressure made no measurable difference (8.2 against 8.3 s): the machine already limits that storm to about the throttled rate.

It sees only gateways. Relays that lag below healthy gateways, as on narrow links, still rely on merging. It has not been run on separate
machines, where a valid storm had a median excess of 36 ms, far below its threshold of 160 ms.

## A limit that adapts

A fixed 1 MiB/s was about what the saturated machine allowed anyway, and it ended at the first good report. The limit now follows the median lag down to 128 KiB/s, and
gateways report a lease's peak age. A heal that takes over 1.5 s sets the minimum, although one region is a minority: convergence is a promise, and a storm's duration is a target.
A budget of 20 s a minute bounds that, but with the slow recovery a region that never heals limits batches for about 42 s of each minute.
[The heal's journal](heal.md#a-first-storm) has the gain of each step.

| Storm without a heal; one run each | `5ff9804` | `84a9971`, with priorities, an unconstrained client and a slower machine |
| --- | --- | --- |
| 3 million keys, three times: reads served; slowest storm | 98.7%; 3.0 s | all but one; 6.4 s |
| 30 million keys: reads served; duration; write p99 | 85%; 75 s; 11.8 s | 99.82%; 56 s; 20 s, and 0.7% of the single writes failed |
