# A rebuild trusted a log that lacked its last segment

**Found by** a model that read the rebuild rule; another reproduced it.

**How it showed.** One replica of three lagged, and the leader lost its disk. The third had a flipped bit and lacked its open segment. After a power loss it rebuilt, and the shard served a replaced value without an operator's decision.

**Cause.** The last readable entry counted as the exact end of the log, and the lagging replica reached it.

**Fix.** The end is exact only in an open segment that has its header and continues the log.

**Test.** `LogSegmentsTest.logThatLacksItsOpenSegmentHasNoExactEnd`.

**Cost.** After two disk faults and a reboot, a replica that stopped between two segments waits for an operator.
