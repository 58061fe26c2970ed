# An idempotency key expired early

**Found by** a model that tested quorums, disks and clocks and wrote none of that code.

**Symptom.** After one wall clock step of 20 ms, or with clocks 8% fast, a repeat at 115 s overwrote a newer value.

**Cause.** The retention was exactly 120 s on the lease clock, which jumps 7 s at each step. The same lack of a margin made the 15 s limit on late writes 15.16 s on a slow clock.

**Fix.** Retention counts time without the jumps, for 8.3% longer. A write waits 4.8 s for its commit, not 5 s.

**Test.** `SequencerTest.idempotencyKeyOutlastsClockJumpsAndAFastClock` and `noLeaseDeniesAStalledWriteAfter15SecondsOfASlowClock`

**Cost.** A heap sustains 8% fewer keyed writes a second.
