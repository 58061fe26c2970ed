# Legal batches exhausted an origin's heap

**Found by** three models that tested origins and clients, and wrote none of their code.

**Symptom.** A batch of 1.1 million short lines ended an origin with 512 MiB. So did a batch of 14 kB that deleted 400 MiB during a sync of 9 s, with 768 MiB.

**Cause.** The budget counted a body's bytes but not its lines' objects, and only until the response, which a slow commit outlives. The inverse of a slow commit held every replaced value.

**Fix.** Each line counts as it is parsed, until its commit ends. A batch that can never fit gets 413. An inverse stops at 1/32 of the heap, and the commit is then kept. It cannot be undone in
parts, because a crash between them would leave half a batch. Keeping it is what a successor does, and is safe for [the same reason](../late-and-repeated-writes.md): stamps stopped 8 s into the commit.

**Tests.** `BatchBudgetTest`, `ResourceLimitsIT.batchWithMoreLinesThanTheHeapHoldsIsRefused`, `SequencerTest.slowCommitWithTooLargeAnInverseStaysAndWasNotDeniedAfterItsTimeout`.

**Cost.** With 512 MiB, a batch may have 420,000 to 610,000 lines, depending on its size.
