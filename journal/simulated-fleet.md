# Simulating a fleet, and how far to trust it

We cannot run 40,000 edges, so the simulator should first predict, within 20%, a real run that it was not fitted
to. It has not done so without hindsight. Times are in ms, and each simulated figure is from one seed.

## Fitting

The CPU costs (`--wake-up-ns 70000 --message-ns 45000 --byte-ns 45`) were chosen to match the CPU per edge of the
first run, and the pauses to match each run's tail. Pauses stand for everything that the model lacks: the scheduler,
the collector, the compiler, reads and the load generator on the same machine.

| Run | | Window p99 | Excess p50 | Excess p99 | Pair excess p99 | Pair p99.9 | CPU per edge | Bytes per invalidation |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 312 edges on 4-core VMs | real | 128 | 32 | 74 | 35 | 59 | 9.2% | 4.35 |
| `--pause-ms 6.5 --pause-rate 12` | fitted | 127 | 25 | 65 | 35 | 50 | 8.9% | 3.99 |
| 704 edges, most on 1-core VMs | real | 442 | 70 | 342 | 99 | 196 | 4.5% | 3.37 |
| `--pause-ms 4.5 --pause-rate 4 --pause-tail 2` | fitted | 325 | 65 | 225 | 65 | 130 | 4.8% | 3.43 |

Exponential pauses fit the 1-core machines badly (excess p50 140, p99 255), so we added a heavier tail. Two
slightly heavier settings than the one kept gave an excess p99 of 505 and 695: ten simulated seconds contain so few
long pauses that the fit is good to a factor of two at best.

## Predictions

Each was computed before the real report was opened, with the second set of pauses, and with 16 shards instead of
64 to save time.

| Run | | Window p50 | Window p99 | Excess p99 | Pair excess p50 | Pair p99 | Pair p99.9 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1,336 edges in one region | predicted | 225 | 735 | 635 | 25 | 95 | 250 |
| | real (100 probes) | 296 | 1,894 | 1,794 | 39 | 192 | 339 |
| | error | -24% | -61% | -65% | -36% | -50% | -26% |
| 10,560 edges in 30 regions | predicted | 306 | 600 | 500 | 25 | 100 | 215 |

The real run of that size (10,111 edges) failed: 4 to 13 regions refused reads at a time, so its window is unbounded.
Its pair excess p50 was 34 to 44 ms. That build had a repair bug and the seeds ran short of heap, which the model
does not represent.

The model's pauses do not depend on load. We suspect that real ones grow with the edges on a core and with the
connections of a larger region, but did not measure that.

### The reference fleet

The two steady runs of `3bfbd63` (96 edges on 2-core machines, one each), against the simulator of that commit. No parameter was fitted to them,
but their figures were known, and the model has no reads.

```sh
candor simulate window --edges 96 --regions 4 --edge-sites VIRGINIA,FRANKFURT,TOKYO,SYDNEY --poll-ms 5 --duration 10s
```

| | Window p99 | Excess p50 | Excess p99 | Pair excess p99 | Pair p99.9 | Bytes per invalidation |
| --- | --- | --- | --- | --- | --- | --- |
| real | 172 and 165 | 24 | 77 and 69 | 36 and 31 | 64 and 55 | 4.7 |
| simulated, defaults | 136 | 10 | 15 | 10 | 10 | 4.09 |
| simulated, costs and pauses of the 312 edges | 176 | 25 | 60 | 35 | 50 | 4.15 |
| its error against the mean of the real runs | +4% | +4% | -18% | +4% | -16% | -12% |
| simulated, those of the 704 edges | 380 | 60 | 310 | 55 | 160 | 4.54 |

One of the three sets is within 20%, and the others miss the excess p99 by a factor of 4 to 5 in either direction. The choice was made afterwards,
so this is no blind prediction: the machines' pauses decide the tail, and the simulator does not know them.
For `1c39924`, the set of the 312 edges predicts 169, 25, 65, 35, 55 and 3.62 in the same columns.

## 40,000 edges

These runs predate cursors and the value log, and have not been repeated.

From 1,000 to 40,000 edges, excess p99 grows from 21.5 to 25.5 ms on quiet machines, and from 77.9 to 106.1 ms with the
first set of fitted pauses, against a target of 15 ms of growth. Over (write, edge) pairs it grows only from 35.9 to
42.6 ms. The longest of `n` exponential pauses grows by their mean times `ln n`, which is 24 ms for 40 times as many
machines. The deeper trees add the other 4 ms, so only shorter pauses can close the gap.

## Cost

A region of 1,333 edges applies 8.5 million deltas per simulated second, and the profile is spread over the real
core. 40,000 edges took 29 minutes on five threads of a busy machine. With the default young generation, five
threads and `--duration 2s` ran out of a 24 GB heap.
