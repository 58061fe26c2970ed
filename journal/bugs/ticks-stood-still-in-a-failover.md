# Ticks stood still in a failover

**Found by** a model that tested the [counting of downtime](ticks-stood-still-in-an-outage.md), and wrote none of it.

**How it showed.** In a cluster of one shard with no edge in reach, the leader's wall clock stepped 60 s ahead. The leader died while one of two followers was paused for 20 s, and the ticks advanced by 520.
A delayed attempt could then take effect after the read that settled it; that last step was not staged.

**Cause.** A follower asked for its leader's tick only until the first answer. Its clock lacked later jumps, so as leader it began at the stored ceiling.

**Fix.** Followers keep asking, every 200 ms. The same failover advanced the ticks by 20,550. A jump in the leader's last 200 ms is still lost, like one in the last second before a restart.

**Test.** `OriginNodeTest.followerKeepsUpWithAJumpOfItsLeadersTicks`.

**Cost.** Each follower sends five queries a second to each other replica.

**Independent test.** A model that wrote none of the fix ran restores and leader changes on three replicas, and found no regression. It did not step a real clock. The jump in the last 200 ms is now a known issue: `OriginNodeTest.ticksCountTheDowntimeOfAFailoverRightAfterAClockStep` is expected to fail, with 710 ticks in 5 s.

**Later.** That jump [was fixed](missed-jump-hid-the-downtime.md).
