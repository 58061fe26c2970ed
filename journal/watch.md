# Watches

## Problem

A trading page had to poll. A stream must show only consistent snapshots, say when it is stale, and not slow the thread that applies invalidations.

| Option | Outcome |
| --- | --- |
| An index from key IDs to watchers, probed by each delta | Not built. It adds a probe per invalidated key to the stream's thread, and a lapsed lease would still need a timer. |
| Each HTTP loop polls its watches' cache entries every 5 ms (chosen) | A watch is current while its entries are hits, as a page is. It costs up to 5 ms of delay, and a few volatile loads per key and poll. |

Watchers of the same keys on one loop share a read and its encoding. Every event comes from an ordinary snapshot read, so the read rule has no second implementation. A watcher takes only a read that began after it arrived; an earlier one could be older than what that client has already read.

No event is queued for a slow client, which reads again when its socket has drained. `TCP_NOTSENT_LOWAT` keeps the kernel from queueing them either.

A refusal is a `stale` event in a 200, because `EventSource` does not reconnect after a 503.

## The cost of polling

`candor-bench/misses/measure.py watch` has 10,000 watchers with distinct key sets, of which 100 get each write. The first poll loaded each group's leases and watcher lists, and the edge used 1.0 core on a busy machine. A poll now reads each shard's lease once and only the entries of each group: 0.85 cores. Of those, the 20,000 heartbeats a second are 43%, nearly all in `send`, and polling is 11%. An index from invalidations to watchers could save only that 11%, and would move work to the read thread, so it is still not built.

On an idle machine, events arrived 3.8 to 4.3 ms after the write's acknowledgement at the median, and 11.0 to 13.9 ms at p99 (six rounds; 0.69 to 0.83 cores). One key that all 10,000 watch was not measured: its sends alone would take about 100 ms of processor time.
