# A storm at an origin

**Problem.** On a fleet, the last origin host acknowledged a storm after 1.5 to 2.7 s, although the median host needed 0.92 s.

## A leader of 30 regions

A fleet's profile gave the leader's mesh thread 0.43 cores and the collector 0.10. The value logs retained three objects for each push and region, and each write tested one bit set for each region.
The regions now share those objects, and the bits of one key ID are adjacent (`RegionMatrix`).

## The size of a commit

Commits are serial, so at 384 KiB a storm of 47,000 keys keeps up only while each takes under 33 ms. During the first second of a backlog, a commit now takes up to 1.5 MiB.
