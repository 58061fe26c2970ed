# A path to the owner just below the lease is never bypassed

**Found by** a model that tested the fix of slow paths and wrote none of it.

**How it showed.** With 410 ms each way to the owner and 200 ms to the origin, 27 of 85 reads of changing keys timed out, 12 to 32 s into the fault.

**Cause.** By reading, `SlowPathMonitor.recordReply` compares a ping with the whole lease, although the edge's own lease age counts too.

**Open.** Not attempted. A ping could be compared with the lease less that age. It has no test: two simulated cases, with 410 and 440 ms, served every read.
