# `Candor-After` with a lost version was answered with the older value

**Found by** a model that tested quorums, disks and clocks and wrote none of that code.

**Symptom.** After a restore that no node witnessed, the request got 200 if the lost ticks had been ahead of the wall clock, or after 32 further epochs.

**Cause.** A version was known to be lost only by its tick: between the last inherited write and the start of one of the last 32 epochs. A new history reissues the ticks above its start.

**Fix.** An epoch that follows no serving leader is a cold start. It draws a tag, and each write's index is 100,000 times that tag plus its position. The chain keeps every cold start that a write followed, with its tag and its excluded ticks. The form and order of versions are unchanged. Keeping the clock's jumps out of the ticks would have covered only one source of a lead.

**Test.** `OriginNodeTest.lostVersionIsRefusedAfterAnyClockOffsetAndRestartCount`

**Cost.** Up to 4 more bytes for each stored or sent version, and 8 more characters in a header. The chain grows by about 12 bytes for each cold start, which a failover is not.

## Tags of 13 digits

An index had 9 digits, so two cold starts of one store drew the same tag once in 9,997 times. It now has 18, and they do so once in 10^13.
No rule can do better than chance: both starts can have the same store, the same clock reading and no witness.
A tag from the start tick's second was built earlier. With a clock behind the stored ticks, both starts took the same tag, so it was not kept.

The tag was derived from the epoch, which has only 39 random bits, so it is now drawn by itself. New tags begin at 10,000, above every earlier one.
That also leaves the index 999999999 unused, which stood for a whole tick; it is parsed as the new one of 18 nines.

**Test.** `OriginNodeTest.coldStartsOfOneStoreIssueDistinctIndexes`, which fails with 10,000 tags. It replaces a test that forced equal tags through the seed.

**Cost,** computed from the encodings:

| Where | Bytes of the index before | Now |
| --- | --- | --- |
| The first fill of a message | 5 | 9 |
| Each further fill with the same tag, as a difference to the previous one | 5 | 1 to 3 |
| A stored record, and a result under an idempotency key | 5 | 9 |
| `Candor-Version` and `ETag`, each | 9 | 18 |

A cache entry keeps its size, because its shard became a `short`. A record could omit the tag and find it in the chain by its tick.
That would save 8 bytes, but `accept-loss` clears the chain, and every reader of a record would need it. Java clients of 0.6.0 cannot parse the new versions.
Together with the [survey before `accept-loss`](accepted-loss-below-unseen-jumps.md), 268 lines of the product are added and 66 removed.

**The list of cold starts has no bound,** because a dropped one would either serve its lost versions or refuse its saved ones. A chain above one datagram is fragmented or takes TCP.
After 130 restarts of a real origin, an edge and another shard still refused the first lost version. `LostVersionTest.longChainReachesEdgesAndOtherShards` has 5,000.

## Independent test

A model that wrote none of the code upgraded three real replicas from 0.6.0. All 200 earlier versions worked in `Candor-After`, and one in `If-Match`. After a power loss, an index had 18 digits, and worked in both and in `If-None-Match`.
An index that was 1 higher got 412, a tag that differed by 2^32 got `lost_version`, and 19 digits got 400. The former whole-tick index covered the new write. A version of an abandoned log was refused.
