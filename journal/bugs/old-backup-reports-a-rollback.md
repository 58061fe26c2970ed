# A backup of 0.2.0 can need `accept-loss` although no write is lost

**Found by** a model that tested upgrades and wrote none of the code.

**How it showed.** A replicated shard was backed up, stopped with SIGTERM and upgraded. After a restore of that backup it was `rolled_back`, with as many writes as the edge had seen. After SIGKILL it served.

**Cause.** Epochs of 0.2.0 have no base. The first upgraded epoch derives one from the last of them, and the backup lacks the epoch of a later leader change, such as the handover at a stop.

**Open.** No fix was built. Deriving the base from an earlier epoch would change it for the stores that have been upgraded already.

**Test.** Expected to fail: `EpochStartTest.backupFromBeforeALeaderChangeOfAnEarlierVersionIsNoRollback`.
