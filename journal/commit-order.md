# Commit-time order: built, not adopted

The problem: plain SQL writers declare no dependencies, so a snapshot can show one shard's commit without an earlier one of another.

The prototype used 25 ms instants. A tick ended at each boundary, and the rest of the queue took the next millisecond's tick. A shard that was several instants behind kept the boundary with the most trailing zero bits, so that slow shards keep the same ones. A snapshot raised its ticks from the applied vector until they showed one closed instant and were causally closed.

Simulated: 4 shards in 3 regions, 1% loss, 1,000 commits/s on 12 keys, 500 snapshots of 2 to 6 keys, one run each.

| Workload | Snapshot p50; p99 without the order | With it |
| --- | --- | --- |
| No declared dependency | 1; 1 ms, with inversions | 255; 376 ms, none |
| The same with 60 ms store commits | | 287; 487 ms, none |
| 30% declare one (different seeds) | 219; 420 ms | 335; 820 ms, none |
| The same with one clock an hour ahead | 219; 420 ms | 258; 1,319 ms, and **one read refused** |

With real PostgreSQL on 2 shards, pgbench, three crashes and a failover, 945 checked snapshots had no inversion.

It is not adopted, because a stepped clock must refuse no read, and the cause of that timeout is unknown. Wrong guess: that it came from each snapshot waiting 250 ms for proof of the offset. Detecting the offset at once did not remove it. The next suspect is the fill of an exact, older tick.
