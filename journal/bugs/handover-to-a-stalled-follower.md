# A leader handed over to a stalled follower again and again

**Found by** a model that tested origins and wrote none of the code.

**How it showed.** With five replicas, the disks of the leader and of its next follower stalled. 13 of 13 handovers went to that follower.

**Cause.** The stalled leader appended nothing more, so the follower stayed within the four entries that count as current.

**Fix.** A follower reports its stalled disk. One that has had no write to notice the stall fails to take over, and is tried last for 10 s.

**Test.** `LeaderHandoverTest.leaderWithAStalledReadHandsOverAndSkipsAStalledSuccessor`.

**Cost.** None.
