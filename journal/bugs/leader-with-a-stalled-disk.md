# A leader with a stalled disk did not hand over

**Found by** a model that tested origins and wrote none of the code.

**How it showed.** A conditional write blocked in a read of a table, and no other replica led for 40 s. A new leader whose first sync hung also stayed.

**Cause.** The stall was detected only while a commit waited for its replication, and on the thread that was blocked.

**Fix.** The supervisor polls a `DiskMonitor`, which watches the log's sync, its application, and each read of the leader. A stall lowers the replica's fitness.
Ratis transfers no leadership before its first entry is applied, so such a leader asks the follower directly.

**Test.** `LeaderHandoverTest.leaderWithAStalledReadHandsOverAndSkipsAStalledSuccessor`, `RatisGuardTest.leaderWhoseFirstEntryIsNeverSyncedHandsOver`.

**Cost.** Each read of the leader's store enters and leaves a concurrent set. That was not measured.
