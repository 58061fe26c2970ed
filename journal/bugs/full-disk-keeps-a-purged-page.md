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
