# `Candor-After` with a lost version was answered with the older value

**Found by** a model that tested quorums, disks and clocks and wrote none of that code.

**Symptom.** After a restore that no node witnessed, the request got 200 if the lost ticks had been ahead of the wall clock, or after 32 further epochs.

**Cause.** A version was known to be lost only by its tick: between the last inherited write and the start of one of the last 32 epochs. A new history reissues the ticks above its start.

**Fix.** An epoch that follows no serving leader is a cold start. It draws a tag, and each write's index is 100,000 times that tag plus its position. The chain keeps every cold start that a write followed, with its tag and its excluded ticks. The form and order of versions are unchanged. Keeping the clock's jumps out of the ticks would have covered only one source of a lead.

**Test.** `OriginNodeTest.lostVersionIsRefusedAfterAnyClockOffsetAndRestartCount`

**Cost.** Up to 4 more bytes for each stored or sent version, and 8 more characters in a header. The chain grows by about 12 bytes for each cold start, which a failover is not.

The tag always differs from that of the restored store. If the lost history had a cold start of its own, and its ticks were also ahead of the clock, the two tags are equal once in 9,997 times.

**That corner is open, and cannot be closed.** Both cold starts can have the same store, the same clock reading and no witness, so only chance can give them different versions. Released clients parse nine digits of index, which hold no more tags.
A tag from the start tick's second was built, since it cannot repeat within 2.7 hours. With a clock behind the stored ticks, both starts then took the same tag in a case that random tags pass, so it was not kept.
`OriginNodeTest.lostVersionIsRefusedAlthoughBothColdStartsDrewOneTag` forces it, and is expected to fail.

**The list of cold starts has no bound,** because a dropped one would either serve its lost versions or refuse its saved ones. A chain above one datagram is fragmented or takes TCP.
After 130 restarts of a real origin, an edge and another shard still refused the first lost version. `LostVersionTest.longChainReachesEdgesAndOtherShards` has 5,000.
