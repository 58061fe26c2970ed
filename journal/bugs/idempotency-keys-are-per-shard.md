# A reused idempotency key is refused only by a shard that saw it

**Found by** a model that tested origins and wrote none of their code.

**Symptom.** An `Idempotency-Key` that is reused for a key of another shard gets 204, not 422, and a changed batch writes its part on a shard that the first did not touch. Each answer says what was written, and no write is lost or applied twice.

**Cause.** A shard records an idempotency key with a hash of its own part, in the commit of that part.

**What was built.** The key's hash selects a home shard. Before any keyed write, the receiving origin stores the whole request's fingerprint there, and answers 422 if it differs. One variant refuses the write if the home shard does not answer; the other goes on after 200 ms.
Each cell is one run of 40 keyed PUTs to shard 0 of two single copies, on one machine. The reused keys were first used on shard 1.

| design | shard 1 | new keys written | slowest answer | reused keys written |
| --- | --- | --- | --- | --- |
| no home shard | running | 40 | 20 ms | 40 |
| no home shard | paused | 40 | 41 ms | 40 |
| refuse | running | 40 | 41 ms | 0 |
| refuse | paused | 20 | 5,053 ms | 0 |
| refuse | dead | 24 | 4,789 ms | 0 |
| go on | running | 40 | 43 ms | 0 |
| go on | paused | 40 | 245 ms | 24 |
| go on | dead | 40 | 231 ms | 20 |

**Why neither was kept.** The first is right, but a dead shard then fails its share of every other shard's keyed writes, and the Java client sends no others. That breaks [no coordinator](../../docs/promises.md#liveness-and-origin-load).
The second is wrong in every fault, and still makes each write wait for another shard's commit, which doubled the median to 24 ms and would add a round trip between regions.

No design avoids this choice. A shard that cannot reach another has the same inputs whether or not that one has used the key.

The scope of one shard is therefore the [documented contract](../../docs/writing.md).
