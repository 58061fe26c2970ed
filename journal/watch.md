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

## Heartbeats in the way of events

With renewals, 10,000 watchers got about 40,000 heartbeats a second. They took 73% of the edge's CPU time, and `writev` alone 60%. Thousands became due in one poll, which sent them all before any event or other request.
The earlier benchmark could not tell that from the lag of its own client, so `watchers.py` replaces it and takes the kernel's receive timestamps.

The floor for an event is the poll of up to 5 ms, a fill, and 100 sends of about 15 us. The edge had one core of a busy machine, and each row is one run of three rounds:

| Change | p50, ms | p99, ms | Events in 5 s |
| --- | --- | --- | --- |
| None | 45, 10, 8.0 | 277, 114, 110 | 5,500 to 9,400 |
| An event shares a send with its heartbeat, and a renewal restarts the 500 ms interval | 13, 13, 16 | 190, 57, 74 | 10,400 to 14,600 |
| And each heartbeat is a task of its own (`HeartbeatQueue`) | 7.0, 7.3, 7.6 | 14, 20, 26 | 23,000 to 24,500 |

The two parts of the second row were not timed apart. A task sends one heartbeat because Netty checks its time quantum only every 64 tasks.

The first version also moved the check of the token into that task. A watch with an expired token then started a read before it ended, which `WatchLoopTest` caught. The check is back in the poll, so its 500 ms do not depend on the queue.

Three alternating runs, at a load of about 45 on 32 cores:

| p99 of each round, ms | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| 0.10.0 | 360, 315, 347 | 236, 154, 285 | 375, 175, 249 |
| `ca163b11` | 22, 20, 19 | 18, 29, 13 | 27, 25, 15 |

Five of nine rounds miss the target of 20 ms. The core is 76% to 98% busy, because a client's allowance for its round trip needs three heartbeats a second.

## Sending only changes

One price change resent every key. With `changes`, the edge compares each watcher's last versions with the new ones, and watchers that hold the same list share one encoding. A slow client therefore gets one event that covers all it skipped.

| Option | Outcome |
| --- | --- |
| Read only the invalidated keys, and keep the rest | Not built. The result must also respect commit order across databases, which would be a second read rule. |
| Read the whole snapshot, and send the difference (chosen) | The edge's cost for an event still grows with the key count. |
| A longer request line for 4,096 keys | Every connection could then hold 100 KB before it is authorized, and proxies refuse such targets. The keys go in the body of a POST. |

Three alternating rounds of 200 single writes, with the TypeScript client, 3 edges and 2 shards, on a machine at a load of 50 on 32 cores. Times are from the write's acknowledgement to the listener.

| Keys | Bytes an event: whole; changes | Median ms: whole; changes | p99 ms: whole; changes |
| --- | --- | --- | --- |
| 256 | 25,200; 275 | 7.0, 4.4, 4.6; 4.9, 4.2, 4.1 | 11.5, 8.5, 9.8; 8.7, 7.5, 6.9 |
| 4,096 | 408,700; 280 | 14.5, 15.5, 18.2; 9.4, 11.4, 10.8 | 33, 25, 29; 20, 20, 17 |

The 6 ms that 4,096 keys add are the whole read and the client's merge. Many different watches of that size on one edge were not measured.

## The TypeScript client

It reads the stream with `fetch`, since `EventSource` can send neither a token nor a body. `fetch` does not tell when a request left, so age counts from the call, after a `HEAD` has opened the connection.
Node.js closes a connection after a `HEAD`, so there the handshakes count as age, which errs toward stale. Redirects are followed by hand, because `fetch` drops `Authorization` between hosts.
