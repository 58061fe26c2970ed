# During a switchover, the origin returned to a former primary

**Found by** a model that tested the PostgreSQL connector and wrote none of it.

**How it showed.** While all hosts of timeline 2 were in recovery, the edge served the rows of a rebooted primary of timeline 1.

**Cause.** If every host answered, a lower timeline counted as a restore, and a standby reported no timeline.

**Fix.** A standby reports the timeline that it follows. No primary below it is selected, and no fence of one counts.

**Test.** `PostgresFailoverIT.formerPrimaryIsNotFollowedWhileItsSuccessorIsInRecovery`.

**Cost.** After a restore to an earlier timeline, the shard is refused until its listed standbys are rebuilt or removed.
