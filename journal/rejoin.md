# Rejoining the live stream after a long gap

A healed region served nothing until its whole gap had arrived. After 20 minutes that is 10 MB in three rounds of shards: 1.0 s with spare CPU,
and 3.1 to over 4.8 s in a storm at a third of a core an edge. Yet a new edge serves after its first delta. The gap only decides which cached entries are still
current, and after 20 minutes those are worth 0.015% to 0.14% of the reads (modelled).

## Options

| Option | Result |
| --- | --- |
| Invalidate every entry, join anew, never fetch the gap (a prototype on 0.6.0, without the checker) | Last refused read after 0.34, 0.36 and 0.38 s, against 1.03, 0.92 and 1.05. In a saturated storm 3.0, 2.1 and 0.44 s, against over 4.8, 3.9 and 3.1. Read p99 rose from 0.3 to 0.7 s, and no unchanged key stays a hit |
| A third state in each entry, and a second index for live deltas (not built) | Two passes over the cache and the slot logs, during the heal |
| **One range of missed ticks for each shard** | Rejoining and confirming are one volatile store each. A hit loads the range and `validThrough` in addition |

An entry already has `validThrough`, and already stays in the index until a delta names it. So "unconfirmed" is `validThrough < missed.toTick`, and needs no state.
The gap's row invalidates as a delta that ends at `missed.toTick`, which spares whatever was fetched since the rejoin. A second gap widens the range. That
forgets what was revalidated in between, and is safe because `currentThrough` is only a lower bound.

The gap is requested as a relay already requested older ticks for a subscriber, so the wire format is unchanged.

**The threshold is 10 s, in both ticks and stamps, and the row must renew the lease.** Edges that are only late have no gap, or one that their parent's log
fills at once. Rejoining would turn their hits into revalidations while they are short of CPU. The overloads that we simulate stall edges for up to 6 s.

Seeds: 2,000 with every fault profile, 400 of them with pages or databases, and half with a threshold of 0.5 s. Three broke "one refetch" in the `stalls` profile,
with the same violations as without this change.

## Measured

| Run | Before | After |
| --- | --- | --- |
| Simulated: 64 shards, 45 million missed writes, 6 edges 64 to 143 ms away. Every lease is back (one run each) | 1,050 ms | 140 ms; the gap is complete at 1,290 ms |
| Its repairs at the busiest edge | 13.6 MB | 15.1 MB |
| Processes: 2 shards, a cut of 12 s with a gap of 20 KB, 200 ms away. The last edge **serves** | 713 ms | **897 and 988 ms** |

The first row counts leases and not reads, and its builds also differ by the aggregators (`811a431b` against `26d6b75c`). The processes ran on three busy cores, against `94aecb1d`, so they differ by more than this change. All three runs kept
100% of the repeat hits and of the cached keys, and violated no promise; they had too few probes to count. **The target of 0.5 s is not shown, and a small gap may now heal later than before.**

The cause was not traced. One guess: a read after the rejoin needs a revalidation, which waits for the value log's new connection, and its flight
notices a restored entry only at its next retry. `Flights.poll` could route its flights again when the missed ticks change. **That was tried, and dropped:** three alternating heals took 767, 743 and 448 ms without it, and 479, 494 and 735 ms with it, and a simulated read was no sooner. The two groups are about a round trip apart, for a cause that is still unknown. A full gap on processes, and a heal in a storm, were not run.

## What failed

All of these were simulated, with 16 gaps of 156 KB, six children a gateway, and links of 50 Mbit/s.

| Attempt | Result | Change |
| --- | --- | --- |
| The gap waits while 256 KiB of anything is unacknowledged | A lease lapsed again, until 1.34 s | 128 KiB of repairs, which is one bitmap at a time |
| A subscription answers its request before it sends what a full socket held back | Some shards got no live row for 0.5 s, and their leases aged to 794 ms | All that advances a subscriber precedes any backfill: at most 416 ms |

A gateway may still get one gap twice, from the other gateway and from the origin: 17 answers for 16 shards in that run.

## Limits

- Until the gap arrives, each first read of a key is a revalidation, and the owner's goes to the origin.
- The floor rises at a rejoin, so reads of other shards wait once for their streams to reach that tick.
- A partition of under 10 s waits for its gap as before, even if that holds a storm.
