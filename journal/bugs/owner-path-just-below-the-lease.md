# A path to the owner just below the lease was never bypassed

**Found by** a model that tested the fix of slow paths and wrote none of it.

**How it showed.** With 410 ms each way to the owner and 200 ms to the origin, 27 of 85 reads of changing keys timed out, 12 to 32 s into the fault.

**Cause.** A ping counted as timely if it took less than the whole lease. A miss also needs the owner's round trip to the leader within that lease.

**Fix.** A ping must take less than half a lease. An owner counts as timely if it needs less than the other half.

**Test.** `PartialPathTest.edgeWithARoundTripJustBelowTheLeaseReadsHotKeys`, which failed with 410 and 445 ms. The finder's script then served 456 of 456 reads.

**Cost.** A region whose paths to the owner take 450 to 900 ms for 8 s now counts as split, so bodies can repeat there.
That includes links that large values saturate. A model that tested the fix read values of 700 KB over 30 Mbit/s: 30 to 57 of 70 to 104 bodies repeated, against none before, and more reads were served.
