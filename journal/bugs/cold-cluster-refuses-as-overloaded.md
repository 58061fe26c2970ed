# Edges of a new cluster refuse reads while their JVMs compile (open)

**Found by** the project's benchmarks. A model traced it on one machine.

**Symptom.** Four edges, six origins and the load generator shared four cores of a busy machine. At 260 reads a second for each edge, two runs refused 7% and 23% of their first 40 s of reads.
The refusals ended 11 s and 20 to 25 s after the load began. The first cluster then served every read of the same load.

**Cause.** A lack of processor time. While one edge refused, its HTTP and read threads waited for a core about 10 times as long as they ran, so a read took its HTTP threads 6 to 12 ms.
Its reads timed out before the first `overloaded`, so the limit did not begin needlessly.

**Attempts.** [Two changes of the limiter](restarted-edge-refuses-as-overloaded.md) ended the refusals of an edge that keeps up, and a warm-up of 20 s only halved them.
An edge that does not keep up must refuse the excess, or let every read time out.

**Test.** `ReadQueueTest.coldEdgeOnSharedProcessorsAdmitsItsLoadAfterTenSeconds` is expected to fail. It runs the real limiter on a virtual clock, with a cost per read that falls from 8 to 2 ms.
It models the compilers and does not run them, because their duration on real processes depends on the machine and its load. Its control admits every read once the cost has fallen.

**Later.** The limiter and `ReadQueueTest` were [replaced](../read-admission.md#one-rule-from-the-loops-own-time). Whether a cold cluster still refuses, now as `timeout`, was not measured.
