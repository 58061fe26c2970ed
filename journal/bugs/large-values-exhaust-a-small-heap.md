# Large values exhausted a small edge's heap

Suspected by a model that read the code, and reproduced by another.

**Symptom.** Plain reads of 530 KB values ended an edge with a heap of 192 MiB. Snapshots of 256 values of 1 MiB ended one with 256 MiB. Edges with 512 MiB, the documented minimum, survived.

**Cause.** In a heap below 512 MiB, ZGC gives such an array a page of 2 MiB, and an entry's weight counted only its length. It also left out the content type. Waiting snapshots could hold 256 MiB, whatever the heap.

**Fix.** The weight includes both. Waiting snapshots hold at most an eighth of the heap, which is also the most that the port can send.

**Limit.** The buffers of fills in transit have fixed sizes that assume the minimum heap. A snapshot of 256 values of 530 KB still ended an edge with 192 MiB.

**Test.** `LargeValuesIT` and `ReadRuleTest.waitingSnapshotsShareOneByteLimit`.

**Cost.** Below 2 GiB of heap, concurrent large snapshots are refused earlier.
