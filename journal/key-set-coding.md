# Coding sets of key IDs

Every edge receives every changed key, and the budget is 4 B each with all metadata. Keys as text took
15 to 19 B over NATS. The floor for `k` uniform IDs out of `n` is `log2(C(n, k)) / k` bits.

Bits per ID, for uniform writes to a shard of 1.25 million keys, with block headers:

| Set | IDs | Floor | Rice blocks | Varint distances | Bitmap |
| --- | --- | --- | --- | --- | --- |
| 5 ms tick | 20 | 17.2 | 18.7 | 22.2 | 62,503 |
| 10 ms tick | 39 | 16.3 | 17.2 | 20.9 | 32,052 |
| 20 ms tick | 78 | 15.4 | 15.8 | 18.9 | 16,027 |
| one tick of a storm | 560 | 12.6 | 12.9 | 15.6 | 2,233 |
| a whole storm | 45,998 | 6.2 | 6.4 | 8.1 | 27.2 |
| a partition of 220 s | 621,581 | 2.01 | 2.20 | 8.0 | 2.01 |
| a partition of 20 minutes | 1,220,666 | 0.16 | 0.17 | 8.0 | 1.02 |

Rice blocks stay within 10% of the floor at every density, with one decoder: parameter 0 is a bitmap, and
dense blocks code the runs between absent IDs. Three separate formats would gain 9% in one row.
That argument counted bytes and forgot time: [heals](heal.md#bitmap-blocks) needed a real bitmap block after all,
and [storms](storm-at-an-edge.md) Elias-Fano blocks, which replace the Rice blocks of this table above 256 IDs.

The longest partition is not the worst. After 20 minutes 98% of the keys have changed, and all 64 shards
take 1.7 MB. The maximum is near half of the keys, at 11 MB.

At the 10 ms tick an edge that is not a gateway receives 3.17 B per invalidation. Key sets are 2.14 B of
that. The other third is dependencies, lineage, ticks, stamps, framing and control messages.
