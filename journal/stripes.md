# How many trees

A storm of 3 million keys in 900 ms, on top of the normal load, is about 6.5 MB/s at every edge. A relay
with six children must then upload 310 Mbit/s in one tree, 155 with two stripes and 78 with four. Each
stripe also costs every edge 100 wake-ups a second, all day (mesh-tuning.md).

Simulated: 100 edges, 64 shards, 250 Mbit/s per machine, one seed. Excess p99 in ms:

```sh
candor simulate overlay --regions 1 --edges-per-region 100 --seconds 2 --mbit 250 \
  --scenario storm --storm-ticks 90 --broadcast stripes=2
```

| Trees | Fanout | Storm over 900 ms | Storm in one tick | Oldest lease, ms |
| --- | --- | --- | --- | --- |
| 1 | 5 | 1,239 | 811 | 1,496: lapsed |
| 1 | 3 | 20 | 616 | 813 |
| **2** | **5** | **21** | **429** | **625** |
| 4 | 5 | 25 | 211 | 419 |
| 8 | 5 | 17 | 232 | 417 |

The first default was four. Two is the least that carries the storm with a third of the link to spare.
It misses 300 ms only if all 64 origins commit their whole share in the same tick, and even then no lease
lapses. Eight gain nothing over four.

One tree of fanout 3 needs 83% of the link, has more hops, and puts all 64 origins on one pair of
gateways. We had expected merging under back-pressure to rescue an overloaded tree. It bounds memory, but
merging a whole storm only halves its bytes (key-set-coding.md), so it does not save the leases.

A storm of 30 million keys (30 edges, two stripes) costs time only: leases lapse, every edge holds them
again 2.1 s after the storm began, and no delta omitted a sampled key.
