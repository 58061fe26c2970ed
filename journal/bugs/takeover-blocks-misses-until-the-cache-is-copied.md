# A takeover blocked every miss until the whole cache was copied

**Found by** a model that tested fills and wrote none of them.

**Symptom.** An owner of 700 MB paused for 3 s while its standby was still being copied. The region refused the shard's misses for 17 s after it resumed.

**Cause.** Without a cursor, the new owner cannot tell which versions its region was sent, so it requested nothing until the handover ended.

**Fix.** It asks the former owners for each missed key. They copy that key at once and mark it complete, after which the owner may ask the leader.

**Test.** `LongHandoverTest.missesDoNotWaitForTheEndOfTheCopy`.

**Cost.** One byte in each copy, and a regional round trip for such a miss.
