# A shard that could not store a purge kept its lease

The model that [stored intents](intent-lost-with-its-replicas.md) recorded this limit.

**Symptom.** A single copy's disk filled during a POST, or a response named one of its tags. The old page stayed a hit until the disk had space.

**Cause.** A full disk refuses only writes. The shard's stamps went on, although it knew of a purge that was due.

**Fix.** No stamp passes the time at which an unwritten purge is overdue. Edges then refuse the shard, until the leader's own retry succeeds.

| Purge | Overdue |
| --- | --- |
| Of a silent intent | 100 ms after it is due, so a purge on time holds back no stamp |
| Requested by an edge or another shard | 4 s after its arrival, so the leases end before the client's 504 |
| Of a stored intent | At once, since a new leader cannot know how long the shard was down. It has no stamp until it has loaded and purged them |

A late purge now costs reads, so these writes overtake batches, and the limit of 1,024 silent intents in one write is gone: 20,000 of them would need 20 scans, which is twice their interval.

**What failed.** The first version counted a requested purge only once its write had failed. Its unit test passed, but on a real full disk the old page was served until 0.8 s after the 504. The purge had waited 4.8 s behind a commit of ticks, which is never rejected. It now counts from its arrival, and the first read after the 504 is refused.

**Not chosen.** Invalidating only the purged keys, without the disk, would keep the shard's other keys served. But a purge has a version, and one that no disk holds is gone after a crash, while pages and clients have it.

**Test.** `PurgeServiceTest.noStampPassesThePurgeOfASilentIntentOnAFullDisk`, `noStampPassesARequestedPurgeOnAFullDisk` and `firstStampAfterARestartFollowsThePurgesOfStoredIntents` failed before. The first two cases also ran on real processes with a full tmpfs.

**Cost.** One such purge makes a full single copy refuse all its keys, not only writes. So does a commit that stalls for over 1 s while a response is lost, or for 5 s with a requested purge; other stalls keep the leases for 8 s.
A new leader's first stamp waits for one read and the next tick, and with intents for one commit. That read passes the tombstones of ended intents, which was not measured under a long load. The paths of requests in progress are purged once at each change of leader. [The keys in the intent](response-purges-lost-with-their-edge.md) have the count of lines.

**Limit.** A shard that returns does not know of the purges that wait for it elsewhere. It serves the old pages until their next repeat, about 1 s later.

## Independent test

The tester is a model that wrote none of the change, and used real processes.

**Found and fixed: a bulk load made a healthy shard refuse.** A due purge overtook batches, but waited behind up to 64 MiB of single writes, or was refused with them. With three replicas on three cores, 100 connections wrote values of 1 MiB, and one POST got 502. An edge then refused 507 of 707 reads of a cached key, and none of 734 without that POST. The purges now have their own queue, limit and share of each commit: 0 of 799. On a single copy, with values of 1 MB, the queue drained fast enough to hide it. `PurgeServiceTest.repeatedPurgeKeepsTheStampsCurrentBehindAFullQueueOfSingleWrites` failed before. Under a flood of purges, a commit and the queue can be twice as large. About 15 lines were added.

| Attempt | Result |
| --- | --- |
| The disk fills during a POST | The first read after the 504 was refused, and the page was new once there was space |
| The same, and the edge is killed | The old page was served for 1.36 s, then refused, then new |
| A new POST on a full disk | 503, and 929 of 929 reads were served |
| 490,000 anonymous POSTs of distinct paths to an application that answers 502 | 2,000 of 2,000 reads were served. 4 of 6 other POSTs got 503, as the limits on lost responses allow |
| Two failovers after 451,000 POSTs in 70 s | No read was refused or took 100 ms once the kill command had returned. Before the load, that took 0 and 0.2 s |

Two page workloads with purges ran under pauses, kills, slow links and a partition, with a checker that shares no code with `candor check`. It found no violation of identity, consistency, freshness, order, expiry or convergence in 18,661 and 11,765 served reads.
