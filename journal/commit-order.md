# Commit-time order

The problem: plain SQL writers declare no dependencies, so a snapshot could show one shard's commit without an earlier one of another.

## Design

Instants are 25 ms of commit time. A tick ends at each boundary, and the rest of the queue takes the next millisecond's tick, so no commit waits a second interval. A shard that is several instants behind keeps the boundary with the most trailing zero bits, so that slow shards keep the same ones. A snapshot raises its ticks from the applied vector until they show one closed instant and are causally closed.

| Option, compared by argument | Why not |
| --- | --- |
| Cut at the newest instant that all shards have closed, without waiting | The edge may already have served a newer version of an input |
| Raise a commit's instant to its dependencies', as a hybrid clock does | A version does not carry its instant |
| Hold an HTTP write with dependencies in the origin's queue until a fence (the first prototype) | A held batch blocks the source's writes behind it, and so the fence. It now waits before the queue |

Without a database, a delta has no further byte, and an edge tests one null reference for each delta and snapshot. With one, a delta grows by up to 7 bytes.

## A stepped clock refused reads

The first prototype timed out once with a clock an hour ahead, and was not adopted. Wrong guess: the 250 ms wait for proof of the offset. Its test had tripled all distances, which also explains its p50 of 255 ms; that run was not repeated.

At real distances, a step of -200 ms with 30% declared dependencies gave a timeout. A trace showed one search waiting for 1.75 s: under skew a dependency has a later instant than its dependent, which raises the cut, which admits more dependents. A limit on that pursuit existed, but counted only rounds that ended without waiting. Every round now counts, and after 250 ms the answer is marked. Seventeen steps from -1 hour to +1 hour then refused none of 500 simulated snapshots each.

## Two inversions with correct clocks

The first 200 seeds had found none; 1,300 found two. `CommitCutTest` has both.

- **The limit on the pursuit also ended searches without skew.** The dependencies of a late third shard are unknown, so the search
  assumes Lamport's bound, which can raise the instant in every round. A round now counts only if the dependencies that the edge has
  received prove a later instant. Otherwise the snapshot waits for the third shard, and can time out.
- **A deposed leader closed an instant for its successor.** A new leader's first deltas name no instants, and close none. A late
  renewal of the old leader then restored its open instant, so the inherited commits counted as older than every other.
  An edge now ignores a delta of a superseded epoch that brings no new tick. Wrong guess: that this seed had the first cause too.

## Wrong clocks

Snapshots under a wrong clock were first served with a mark, `Candor-Order: declared`. They are now
[proven by stamps or refused](bugs/clock-offset-inverts-commit-order.md).

## Cost

`PostgresSnapshotBenchmark`: 4 shards in 2 regions, one writer that commits to each in turn, 100 snapshots of 4 rows a second. PostgreSQL 18 on 16 cores of an AMD EPYC virtual machine; three alternating runs of 1,200 snapshots.

| Round trip | Before: p50; p99; inverted | After |
| --- | --- | --- |
| 0 | 2.5 to 2.8; 9.7 to 9.9 ms; 123 to 142 | 23.5 to 23.8; 43.5 to 44.3 ms; 0 |
| 150 ms | 2.0 to 2.7; 8.2 to 9.4 ms; all | 94.2 to 95.7; 113.9 to 114.9 ms; 0 |
| Either, rows that do not change | 1.6 to 2.1; 5.9 to 7.7 ms | 1.8 to 2.3; 6.6 to 8.7 ms |

The floor is the one-way delay, plus the rest of the open instant (up to 25 ms), plus a tick and a store commit: about 115 ms at p99. The p99 window from COMMIT did not move: 23.0 to 25.0 ms before, 22.3 to 25.1 after.

Simulated (`CommitOrderTest`: Virginia, Frankfurt and Tokyo, 1% loss, 1,000 commits/s on 12 keys, one run each), p50 and p99 were 90 and 141 ms; 88 and 213 ms with 60 ms store commits; 114 and 199 ms with 30% declared dependencies. `simulate --sql --seeds 200` checked 67,354 snapshots under 1,794 faults, with no violation.
