# A cache whose keys are created and deleted without end

**Problem.** With 3,900 orders a second that live 40 s, repeat reads hit 1% to 12% after six minutes,
although the live keys took a fifth of the cache. A delta only marks an entry as invalidated. If nobody
reads the key again, the entry stays, with its frequency, and W-TinyLFU rejects each new key in its favour.

`CaffeineEntryCacheTest.deletedKeysDoNotDisplaceLiveKeys` reproduces it: 2,000 live keys in a cache
of about 10,000, each read four times before its delete.

| option | result |
| --- | --- |
| W-TinyLFU alone | 327,136 of 392,000 reads miss |
| Remove an entry when it is invalidated | Not built. A merged delta also invalidates unchanged keys, and the region would fetch their bodies twice |
| A linked list of invalidated entries | Not built. It costs 8 B an entry, against a budget of 300 B of which 293 are used, and work for each invalidation on the stream's path |
| **Above 95% full, each insert examines up to 8 entries and evicts the invalidated ones** | 0 misses. No cost below 95%, and no memory |

**Steps that grew with the cache.** Three ran in one piece: the resize of Caffeine's hash table, the rehash of
a shard's key ID index, and the rebuild of its Bloom filter. The cache now has segments of at most 32 MiB,
and the index segments of 2^19 IDs. Their gain was not timed. Dropping a shard after an operator's restore
still visits the whole cache.
