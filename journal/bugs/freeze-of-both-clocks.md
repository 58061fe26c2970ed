# A freeze of both clocks extends a lease

The project's own documents recorded this limit. A model that wrote none of the lease code checked the argument, and found the bound wrong.

**Symptom.** A hypervisor stops an edge with its monotonic and its wall clock. After it resumes, the edge can serve replaced values for one lease, 900 ms.

**Fixed: it lasted longer than a lease.** Deltas that queued in the edge's socket during the freeze were translated with clock samples from before it. Their stamps
lay up to 2.5 s in the edge's future. A stamp is now never later than its receipt. `ClockFreezeTest.deltasThatQueuedDuringAFreezeYieldAtMostOneLease` failed before. It costs nothing.

**Narrowed: those deltas now end the lease.** A translated stamp is a lower bound of the local time, so one that lies over 8 ms ahead proves that the clock stood still. `LeaseClock` then jumps as after a suspend. It compares with a new reading, because the time of a batch can precede a message. `ClockFreezeTest.edgeRefusesAtOnceIfBothClocksStopped` was expected to fail, and passes. It costs one reading of the clock for each frame. Only the simulator has shown it.
A lead of over 3 s is not used: a peer's own jump looks the same, and each step of a wall clock would then spread down the tree.

**Why the rest has no fix.** `LeaseClock` notices a suspension by either clock. If neither has moved, and a read is the first message to arrive, the edge's state and
input equal those of a run without the freeze, in which it serves the hit. Whatever refuses in one run refuses in the other.

| Alternative | Why not |
| --- | --- |
| Each read waits for the origin's answer to a later question | It needs no clock, but every hit costs a round trip to the origin |
| A clock outside the guest, such as a PTP device | Only some hypervisors have one, and each hit would need a call into it |

A client that needs a certain write can send it in `Candor-After`, which no clock affects.

The remaining lease is an [assumption](../../docs/promises.md#assumptions). `ClockFreezeTest.edgeRefusesAtOnceIfBothClocksStoppedAndNoMessageQueued` is expected to fail.

**Independent test.** A model that wrote none of the change paused real edges and replicas for 20 ms to 1.2 s, and stepped the edges' wall clocks by +1 s and -1 h. Both edges served a new write 2.5 s later each time. It froze no monotonic clock, and did not count refusals in between.
