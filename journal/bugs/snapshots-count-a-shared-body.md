# Concurrent snapshots of one value each count its body

**Found by** a model that tested the limits of an edge's heap and wrote none of them.

**How it showed.** Of 200 concurrent snapshots of one 600 KB value at a 512 MiB edge, 60 to 89 got 503 `overloaded`. Plain reads were all served.

**Cause.** `PendingRead.reserveBytes` adds an entry's weight for each read, although they share it. The budget fell from 256 MiB to 1/8 of the heap, so that
snapshots cannot exhaust a small one.

**Open.** Not attempted. The budget could count each entry once.

**Tests.** Expected to fail: `ConcurrentSnapshotsTest.snapshotsOfOneLargeValueAreAllServed`.
