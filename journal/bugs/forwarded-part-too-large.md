# A batch with too large a forwarded part got 504 at every repeat

**Found by** a model that read the batch limits; another reproduced it.

**How it showed.** A batch fitted at its first origin, which wrote its own part. Another shard's part grew by a third in base64, and was refused there. The answer was 504 `partial_batch`, which no repeat could complete. With a heap of 256 MiB, the repeat exhausted the first origin's heap.

**Cause.** Only the receiver measured the forwarded body, and the sender built it in a growing buffer.

**Fix.** The first origin measures each forwarded part before it writes any, and answers 413. It allocates the body once.

**Test.** `ForwardedBatchIT`.

**Cost.** A forwarded part is encoded three times, twice without output. An origin with a smaller heap than the first can still refuse its part; the 504 then names that cause.
