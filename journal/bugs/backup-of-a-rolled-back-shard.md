# A follower of a rolled-back shard gave a backup

**Found by** a model that tested the operator's tools and wrote none of them.

**Symptom.** With all replicas on empty directories, the leader refused a backup, but both followers gave one without the acknowledged writes.

**Cause.** Only the leader learns of a rollback. A follower checked just that it had the leader's log.

**Fix.** A backup starts only after some replica has served since the request. That also covers a single copy that is still in its start wait.

**Test.** `ForeignDataTest.noReplicaOfARolledBackShardGivesABackup`

**Cost.** One round trip for each backup. A shard that refuses for another reason, such as `settings_conflict`, gives no backup either.
