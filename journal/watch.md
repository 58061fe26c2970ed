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
