# The purges of a response were lost with its edge

Found by a model that wrote none of the code.

**Symptom.** A POST's response named a tag of a stopped shard. The client got 504, the edge was killed, and the shard returned. The tag's pages stayed hits until they expired.

**Cause.** The [intent](edge-dies-before-its-purge.md) held only the path, and ended with the path's purge. The response's other keys were in the edge's memory.

**Fix.** With the purges, the edge sends the response's keys to the path's shard, which adds them to the intent's record. The intent ends when all purges are confirmed. If the edge falls silent first, the leader purges its own keys once, and moves those of other shards into an outbox in the same commit. It repeats each until that shard confirms it. The edge and the origin use the same `PurgeQueue`.
A record of an earlier format is one without keys, so no store is converted.

| Option | Why not |
| --- | --- |
| Keep the keys in the intent until they are confirmed | 40,000 POSTs that name one tag of a stopped shard would fill a running shard's intents, which then refuses every POST. The outbox has one record for each key. |
| Let the path's shard deliver every purge | One more hop for each POST, and a stopped path's shard would hold back the purges of running ones. |
| Put the keys into the outbox at once | A shared record cannot be ended by one edge, so every tag would be purged and rendered twice. |
| Store the keys only when a purge is slow | It saves one small write, but lengthens the time in which a death loses them. |

**Test.** `PurgeLossIT.tagOfAStoppedShardIsPurgedAlthoughItsEdgeAndThePathsOriginAreKilled` failed before. `PurgeServiceTest` and `PurgeClientTest` cover restarts, late confirmations and the limits.

**Cost.** One message and one record more for a response that names other keys, in the commit of its path's purge. Serial POSTs with three tags, on two shards and three shared cores, in alternating runs of 200:

| | Median, ms | Second slowest, ms |
| --- | --- | --- |
| 0.6.0 | 20.8, 21.3, 21.2 | 38, 37, 32 |
| With the keys | 20.9, 20.9, 20.5 | 41, 38, 40 |

A shard's 16 MiB now also hold those keys and its outbox, so 40,000 distinct purges that wait for a stopped shard make it refuse unsafe requests. Before, that limit was per edge. If the edge survives a long outage, it and the origin both purge. The wire format changed.
Together with [the limit on stamps](full-disk-keeps-a-purged-page.md), 595 lines were added and 218 removed, without tests.

**Limit.** A purge is lost if the edge dies before either the path's shard or the purge's own has stored it. No surviving disk then differs from that of a lost response.

## Independent test

The tester is a model that wrote none of the change, and used real processes.

Two shards had three replicas each. All replicas of the tags' shard were killed, POSTs named 2,000 tags each and got 504, and then their edge and the leader of the path's shard were killed. Two replicas of the tags' shard returned.

| POSTs | Pages checked | Never purged | Old pages after the return | Reads of the path's shard |
| --- | --- | --- | --- | --- |
| 10 | 200 | 0 | 0.5 s | 3,113, none refused |
| 45 | 900 | 0 | 1.4 s | 4,431, none refused |

With 45, the waiting purges reached their limit, so the path's shard refused unsafe requests until the other returned. The old pages break no promise, since no client had an acknowledgement.
