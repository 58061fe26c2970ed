# A slot's copy saturated its receiver

**Found by** a model that tested the system at its limits and wrote none of it.

**Symptom.** During a bulk write of 150,000 keys a second, an owner was paused for 3 s while its standby still copied. The slot then changed its owner 4 to 8 times, and most reads failed for half a minute or more.

**Cause.** Each copied version is checked against the deltas since its `currentThrough`. `RecentDeltas` searched them from the newest. In a bulk write most copied versions are invalid, and the delta that shows it is the oldest of up to 500,
or has expired. That search took 91% of the receiver's control thread, so it was late and lost the slot, and the next copy began.

**Fix.** A holder indexes its receipts in groups of 16 (`ReceiptGroups`), and searches from the oldest group that matters. An invalid version costs at most about 16 probes. A group that is searched often merges its IDs,
so a valid version that is 5 s old costs about 60. The answers are exact, as before, and an edge that holds no slot has no index.

| Other option (rejected by reading) | Why not |
| --- | --- |
| Install an old version as invalid, without a search | The region would request a key without an invalidation, which one refetch forbids. |
| A table of each ID's last change | A storm of a million keys would take 16 MB or more for each slot, also if nothing is looked up. |

**What failed.** The first index kept using a group's merged IDs after the groups before it had expired, and so opened versions that were older than the retention. The unit tests and the simulator's tests passed,
because none looked up such a version between deltas. The reproduction's own checker found reads that were 12 s stale, before the change was shared. `noChangeIsMissedWhileLookupsAndDeltasAlternate` fails on that index.

**Tests.** That one, and `RecentDeltasTest.lookupOfAnOldVersionSearchesFewReceipts`. The simulator charges an eighth of a message for each copied value, but cannot see the cost of a search.

**Cost.** Up to a second copy of 5 s of key IDs at a holder, about 2 B each, while old versions arrive. An urgent copy still takes most of its receiver's control thread for some seconds, in steps that delay no read.

**On real processes.** On 5 cores of a busy 32-core machine, 0.10.0 failed 44,872 of 52,479 reads from 10 s after the pause (one run). Two runs now failed none.

## Independent test

A model that wrote none of the fix read `ReceiptGroups` for expired groups, repeated ticks and resets, and found no missed change. On real processes:

| Run | Result |
| --- | --- |
| 4 edges, 30,000 writes/s of 200,000 pushed keys and a storm; owners and other edges paused for 5.5 to 6 s, and owners killed during copies | No stale or wrong answer. Reads failed only in the first 5 s of an owner's pause, under 40 a second. |
| The same with pauses only | None of 119,360 sampled bodies was sent twice. With kills, 35 of 197,644 were. |
| 2 regions, 2.8 million keys in storms, pauses of edges and leaders of over 5 s, and a kill | 88,516 recorded reads kept freshness, causal order and monotonic versions. |
