# In a mass start, half of a region connected to the origin

**Found by** `StartupRunTest`, whose one seed rose from 28 to 33 connections against a limit of 30. The test was then loosened to a mean of 16 seeds.

**Cause.** No change had made it worse: over 40 seeds the mean was 28.5 at 98f15d6, where 16 seeds failed, and 28.7 afterwards. Larger probes only reordered the simulation's events.
The defect was older. An edge without a stream counts as lagging, so its turn to probe the origins came while the tree was still forming, and each probe costs a handshake.

**Fix.** For its first 4 s, an edge that has never had the stream leaves the probing to the first four reserves. The mean is now 19.4, the highest of 40 seeds 27, and the region is ready as soon as before.

**Test.** `StartupRunTest` has its original test again, and bounds the mean of 16 seeds at 24.

**Cost.** A starting edge that only the origins can serve waits up to 4 s longer, unless it is among the first reserves.
