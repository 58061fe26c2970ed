# A leaf gets only the changes of its own keys

On a fleet, 191 edges on 8 cores served 48% and 55% of their reads and polls in storms of 3 million keys, with a stale window p99 of 3.3 and 3.6 s (0.11.0).
Each edge decrypted, copied, parsed twice and retained 4.2 MB to find a dozen changed keys. [Cheaper code](storm-at-an-edge.md) had stopped at 10 to 17 ms an edge, and 25 ms in a process's first storm.

## Profile and roofline

A fleet host, in cores. The storm's column covers 4 s around one storm.

| | Steady | Storm |
| --- | --- | --- |
| All threads of the edges | 3.0 | 5.1 |
| Applying rows | 0.72 | 0.75 |
| Accepting rows, and copying them into new frames for the log | 0.35 | 0.75 |
| System calls | 0.57 | 0.96 |
| Collector; compiler | 0.07; 0.02 | 0.41; 0.35 |

No item dominates, so no faster loop could help. The roofline is proportional to the cache: 300 IDs tested in each of 26 pushes, at about 10 ns, are 0.1 ms. Only 15 of a host's 191 edges relay, and need all IDs.

## Design

A leaf sends its parent, for each shard, the IDs of its open versions: a filter, with a version. The parent then sends one row of that shard in a push, with only those IDs.
The difficulty is a key that is cached after the listing. Every version is opened through `ShardStream.mayHaveChanged`, so one rule there covers entries, slot logs and pages' paths:
**opening a version revokes the shard's filter, and no version is opened behind an accepted filtered row.** A row of a revoked filter is a gap, which the usual repair fills with whole rows.
Safety needs nothing from the parent's copy, and no acknowledgement.

| Choice | Rejected, and why |
| --- | --- |
| A miss ends its shard's filter for 0.5 to 1 s | Adding the new ID needs a confirmation for the ticks in between, and loses the hit until then. At 1 read a second, a whole shard is a sixty-fourth of the stream |
| The miss revokes, before its fill arrives, and wakes the stream's thread | With revocation at the fill, the fill is behind a filtered row and is not cached. Without the wake-up, the next push is always rejected, and in a region of 1,337 edges most writes would wait for some edge's repair |
| Exact IDs, at most 2,048 a shard | A Bloom filter must be tested with each of the storm's IDs, for each child |
| A filtered row ends the leaf's log. A follower's request goes upstream as a backfill | Keeping marked rows would put the rule into every reader of the log |
| Only shards with a filter are merged | A merged row closes a value that was pushed or fetched within it. Holders and recent misses keep every tick |
| In the steady stream, only at a push interval of 25 ms or more | Other leaves have the CPU time, and should repair their peers at once |
| | A denser encoding: merging 100 ms gives 3.7 MB by estimate, and the whole storm 2.3 |
| | Renewing the lease first moves the work, and loses every hit meanwhile |

**An edge with misses on most shards gains nothing,** nor does one with over 2,048 entries a shard. A parent sends whole pushes unless over a quarter of the shards have a filter.

The fleet's profile also showed that over half of the steady rows took the path for single rows, and were copied at every edge. Synthetic origins never did that.
From the code, the cause is an origin's renewal during a commit: if its stamp is no later after rounding, one such row among 256 split the frame. It is now skipped in place. Its own gain was not isolated.

## Measurements

One run of each on [the fleet](ladder.md). The hosts differed, and so did the origins' code.

| Build | Highest steal of an edge host in storms | Storms: served; window p99 | Steady: share of a core an edge |
| --- | --- | --- | --- |
| 0.11.0, two runs | 23%; not noted | 55%, 48%; 3.3, 3.6 s | 1.6%, 1.4% |
| Filters in storms, and the renewal | 18% | 99.9%; 1.04 s | 1.4% |
| Also in the steady stream | 6% | 100%; 119 ms | 1.0%, 1.1% |

On one busy machine, 191 edges with 300 objects and 1 read a second each ran in one JVM behind synthetic origins. Times are CPU ms an edge. Equal runs differed by 30%.

| | 0.11.0 | In storms only | Also steady |
| --- | --- | --- | --- |
| Added bytes of a storm, mean edge, MB | 4.9 | 0.13 | 0.5 |
| Added time of a warm storm, 5 cores | 5.9, 8.4, 14.5 | 4.7, 0.1, 3.8; in another run 13.2 | 3.6, 3.2, 3.1; in other runs -0.9, 10.4, 11.0 |
| Steady bytes a key | 3.0 | 3.0 | 0.8 |
| Steady time a second: applying; filtering for children | 3.6; 0 | | 1.8; 1.3 |
| Compiler's time in the first storm on 3 starved cores, s | 1.1, 1.1 | 1.0, 0.8 | 0.16, 0.14 |
| Reads refused of 770 in that storm | 443, 353 | 361, 349 | 20, 0 |
| Reads refused of 2,300 to 2,900 in the first load on those cores | 0, 0 | 0, 231 | **123, 1,013** |

The last three rows' filtered builds had the throttle below, and the machine had a load of 80 in the second runs.
**We expected the steady filter to save a quarter of the CPU time. Here it saved a tenth at most:** a push costs a leaf about 0.3 ms in wake-ups and cache misses even if it is empty.
Its gain is that filters and compiled code exist when a storm begins. **On starved cores it made the first load worse,** probably because that work moves to the relays; a collection of 3 to 6 s also fell into those runs.
Filtering idle pushes too, so that the code is compiled earlier, is meant for that: with a threshold in bytes, five runs had refused 939 to 1,735.

With **20,000 objects** at each of the 191 edges, two runs of each build alternated on 5 cores, at a load of 40 to 100. The figures are five storms in their order.

| | 0.11.0 | Filtered |
| --- | --- | --- |
| Added CPU ms an edge, run 1 | 22, 15, 18, 18, 18; it saturated the cores | 20, 9, 4, 6, 3 |
| The same, run 2 | Saturated before its first storm | 18, 14, 2, 8, 5 |
| Slowest read of each storm, ms | 686 to 1,914 | 11 to 180 |
| Refused reads in storms | 29; 232 | 0; 0 |

`candor bench stream --edges 24 --separate-edges 0 --objects 20000 --storms 7`, alternately, at a load of 40 to 80 (medians of the last five storms): **39 and 52 ms against 60 and 75 for 0.10.0,** with 1.55 MB against 5.1.
The first storm took 125 and 212 ms against 82 and 76. So the target of 20 ms is not met there. That mean includes two gateways and the relays, which are a quarter of those edges and receive everything, and each edge holds nine slots.

In the simulator, pausing a gateway's host of 150 edges left the oldest lease at 277 and 274 ms, against 270 and 248 without steady filters. With both gateways' hosts it was 776 against 741.

## What failed

With 2 cores for 191 edges, a storm still ends every lease. The gateway shares its thread with 38 edges, gets its fair share and falls behind, while the leaves keep their 26 pushes a second. Three remedies showed no gain beyond the noise, and were dropped:

- A relay lengthened its interval to 75 ms in a storm, and to half of its own lag. The host still collapsed, and a storm's window would be 37 ms longer.
- The requested interval rose from its minimum at the first late timer. It reached 50 ms after 1.5 s and not 4 s, which was still too late.
- Filtered leaves refused followers of their own host. The oldest lease above rose to 835 ms.

A thread of its own for a gateway or a host's root was not tried. The steady cost of a leaf with a million objects is unchanged.

## Checks

On the fleet, a relay that resumed from a pause threw once: a push omits a long gap, and the merge found the rows around it not contiguous. Such a push is now sent whole (`SubscriberFiltersTest`).

`candor simulate --storms` adds large batches and idle edges, and passed 430 seeds, 200 of them with pages or databases. Without the revocation and the filtered tick, 20 of 21 seeds fail. A scratch build that filters every push after 20 idle ticks passed 650. [Eleven mutations](mutations.md#filtered-pushes) each fail a test.

## Independent test

A model that wrote none of this read the change, and the one that keeps [first reads](read-capacity.md) out of the heap cache. It then ran 20 to 48 edges, 7 to 10 in a process, on 3 cores of a busy machine, under continuous large batches.
Readers paused between bursts, so that filters came and went. Most edges received a quarter to two thirds of the delta bytes of the relay that received most. Each run ended with a read of every edge's keys. **No answer was stale, torn or resurrected.**

| Runs | Checked | Faults |
| --- | --- | --- |
| 4 with keys, absent keys, snapshots and dependent writes | 502,000 reads | Partitions and pauses of up to 13 s; killed and stopped edge processes; a killed and a paused leader of three replicas |
| 3 with pages by input, tag, path, prefix and `ttl`, collections and watches; 2 of them beside 16 edges of 0.11.0 | 18,000 reads; in the last run also 19,000 heartbeats | Pauses of up to 4 s |
| 1 with two PostgreSQL shards | 1,200 reads, and 900 snapshots for commit order | Killed and paused origins; a lost or terminated replication connection |

Reading the code showed one defect, which a unit test confirmed and no real run reached. A push omits a bulk row, so merging the rows around it threw an exception that ended the relay's flush. Such a flush is now sent whole (`SubscriberFiltersTest`).

Not settled:

- In the runs beside 0.11.0, 3 of 1,004 samples of a watch were over 1.5 s behind. In the run that checked heartbeats, none vouched for an outdated value. Which release served those watches was not recorded.
- With 48 edges and ticks of 3 ms, at a load of about 100, the cluster refused most reads and needed over a minute to start a process. 0.11.0 was not run for comparison.
- `PathEntries.trackPurges` cannot follow a page whose tick is behind a filtered row. An edge may then refuse an unread copy of a `ttl` page in an outage. That was not tried.
