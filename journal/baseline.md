# The baseline

Commit **`dfe8da0`** is the first that runs the main job end to end, and later versions are timed
alternately with it.

```sh
bin/candor cluster up --data-dir "$DIR" --regions 3 --edges-per-region 8 --shards 8 \
  --origin-regions 3 --round-trip 100ms --edge-heap 1GiB --origin-heap 2GiB &
# Once $DIR/cluster.json exists, from the newer checkout, so that both get the same load generator:
bin/candor bench --data-dir "$DIR" --keys 1000000 --writes 30000 --warm-up 25s --duration 15s \
  --history-size 500000
```

That is 24 edge and 8 origin processes, 30,000 writes and 30,000 reads a second, without TLS, on
one otherwise idle virtual machine with 32 AMD EPYC cores. Each run has a new cluster and seed. The
load generator is that of `c63b799`, whose own cluster ran in between.

| | `dfe8da0` run 1 | run 2 | run 3 | `c63b799` run 1 | run 2 | run 3 |
| --- | --- | --- | --- | --- | --- | --- |
| stale window p99, ms | 157.8 | 80.2 | 81.5 | 80.8 | 73.2 | 75.6 |
| excess p50, ms | 18.7 | 8.0 | 7.6 | 8.7 | 7.2 | 7.1 |
| **excess p99, ms** (target 25) | 108.7 | **30.2** | 32.3 | 32.4 | 25.6 | 27.0 |
| time to visible everywhere p99, ms | 361 | 190 | 207 | 189 | 185 | 183 |
| mesh bytes per invalidation | 6.0 | 6.6 | 6.6 | 6.6 | 6.7 | 6.7 |
| cores per edge; per origin | 0.66; 0.70 | 0.66; 0.79 | 0.67; 0.80 | 0.62; 0.79 | 0.65; 0.81 | 0.65; 0.79 |
| guard: violated promises | 0 | 0 | 0 | 0 | 0 | 0 |
| guard: write p99, at most 25 ms | 1,234 | 23.7 | 25.8 | 20.3 | 17.2 | 17.9 |
| guards: writes acknowledged, workload reads served, repeat reads that hit | 100% | 100% | 100% | 100% | 100% | 100% |
| guard: probes | 500 | 500 | 500 | 500 | 500 | 500 |
| all guards passed | no | yes | no | yes | yes | yes |
| reads served in the checked history, which includes the probes' polls | 95.9% | 98.4% | 97.3% | 99.8% | 99.8% | 99.6% |

Only the second run of the baseline passed the guards, so **30.2 ms** is its figure. In the first,
the virtual machine waited 72 CPU seconds for its host (6 to 7 s in the others), and the load
generator fell 3 s behind.

What these runs left open:

- The last row is below 99.9% in every run, while the guard, which counted only the workload's
  reads, reported 100%.
- The machine was 76% to 80% busy, so the tail probably includes waiting for a processor.
- Only 18% of the reads were hits: the caches are young, and the most-read keys are also the
  most-written. This load measures misses and the stream, not the hit path.
- A tenth of the hits took over 33 ms. A read that waits at the edge and is then answered from its
  memory counts as a hit.

## After tuning

The same commands and kind of machine, with `--warm-up 35s`.

| three runs each | baseline `dfe8da0` | `f3bd523` | `f3bd523`, `--secure` |
| --- | --- | --- | --- |
| **excess p99, ms** (target 25) | 31.0\*, 21.7, 26.9\* | 25.4, 22.4, 20.6 | 28.5, 23.3, 24.5 |
| excess p50, ms | 9.5, 6.8, 6.8 | 11.3, 11.0, 10.6 | 12.1, 11.5, 11.5 |
| stale window p99, ms | 76, 70, 75 | 75, 72, 71 | 76, 72, 73 |
| time to visible everywhere p99, ms | 193, 176, 178 | 178, 170, 175 | 184, 176, 178 |
| write p99, ms (guard 25) | 27.8, 23.5, 26.8 | 17.4, 15.3, 16.3 | 20.4, 17.5, 18.2 |
| mesh bytes per invalidation | 6.6, 6.7, 6.7 | 5.8, 5.7, 5.8 | 6.2, 6.3, 6.3 |
| reads served in the whole checked history, % | 98.2, 99.3, 99.8 | 99.5, 99.94, 99.997 | 99.999, 100, 99.998 |

\* The write guard failed. All other runs passed every guard, and none violated a promise.

Writes, bytes and failed reads improved. The excess p99 did not leave the baseline's range, and the
median excess is about 4 ms worse. That regression was not bisected. These links lose no packets.

## After the changes to heals, joins and owners

`c38f313` against the baseline, in three sets of three alternating runs. The [third set](release-figures.md#against-the-baseline-commit) is published.
In the first, the host withheld 250 to 670 CPU seconds from each run, and all six failed the write guard: the excess p99 was 114, 141 and
233 ms for the baseline, and 82, 267 and 163 ms for the new commit. In the second, it withheld 3 to 181: the baseline had 170, 62 and 28 ms,
all with a failed guard, and the new commit 33, 30 and 177 ms.

The second set's last run is unexplained. The host was quiet, yet the median write took 46 ms instead of 10, 0.35% of the writes failed, 87% of the reads were served, and the run took
40 s longer. That suggests a slow disk, but its logs were not kept, so a regression is not ruled out. The third set was run to reproduce it with logs, and did not.

## After withholding and back-pressure

`5ff9804` against its predecessor `6887a44`, alternately, with the same command. No run violated a promise.

| | `6887a44` | `5ff9804` |
| --- | --- | --- |
| CPU seconds that the host withheld | 177, 217, 20 | 104, 60, 11 |
| excess p99, ms | 75.8\*, 51.9\*, 25.9 | 31.9, 25.1, 21.0 |
| write p99, ms | 56.9, 42.9, 19.9 | 22.8, 20.7, 16.2 |
| mesh bytes per invalidation | 5.3, 5.4, 5.8 | 4.9, 4.9, 4.9 |

\* The write guard failed. The bytes improved. The latencies follow the host's load, and show no regression.

## After write priorities and the adaptive limit

`2b70295` against `f27e1e9`, alternately, on a quiet host. Every steady run passed its guards. Each was followed by three storms of 375,000 keys,
which is the full storm's size per shard. No batch was refused, and no promise violated. With spare CPU time, the changes cost nothing measurable.

| | `f27e1e9` | `2b70295` |
| --- | --- | --- |
| excess p99, ms | 24.7, 20.5, 21.6 | 20.3, 21.5, 22.1 |
| write p99, ms | 18.0, 15.3, 15.7 | 16.2, 16.7, 16.8 |
| slowest storm, ms | 916, 909, 917 | 912, 909, 913 |
