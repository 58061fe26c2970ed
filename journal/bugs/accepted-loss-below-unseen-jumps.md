# `accept-loss` stayed below the jumps that no reachable node saw

**Found by** a model that read the [jump](accepted-loss-lowered-versions.md); another reproduced it.

**How it showed.** The only reachable witness was paused while two losses were accepted. After a third restore and `accept-loss`, a restarted edge served a lower version than before.

**Cause.** The new incarnation begins one jump above the store and the witness, and the lost one was two jumps above them. Every other shard that ran after those jumps has them in its ticks, but the command did not wait for one.

**Fix.** `ShardSurvey` asks every replica of the other shards for its tick and for the position that it has seen. The command changes nothing until a majority of each shard has answered.
A loss that is accepted before an election is applied by the next leader, which can be another replica, so that leader waits for the same answers.

The shards' own position reports would not do. Only a serving leader sends them, so two shards that were restored together would wait for each other.

**Test.** `OriginNodeTest.acceptedLossWaitsForTheShardThatSawTwoEarlierOnes` and `UnwitnessedDirectoryTest.acceptLossNamesASilentShardAndChangesNothing`.

**Cost.** A shard that needs `accept-loss` stays refused while another shard lacks its majority. A rolled-back leader sends 5 datagrams a second to each other origin.

## No surviving witness: no fix

This remains for a cluster of one shard, or if every shard returns to a state before those jumps. The lost history began with the same store and the same witness, and applied the same rule twice.
Only the wall clock differs, so the rule would have to add a whole jump for every few seconds of that clock, which exhausts a tick's 18 digits within a year. A smaller jump would no longer cover a corrected clock.
A request with the lost version in `Candor-After` is still refused.

One jump for each 17 minutes of the wall clock was built. In a unit test, that fixed acceptances an hour apart, but not a minute apart.
It was not kept: ticks would pass 2^53, which JSON readers round, within 3 years, and a clock that is wrong by centuries would exhaust them.

## Independent test

A model that wrote none of the code put three real replicas on the same old disks three times, twice with their memory and once after a reboot, and stopped the other shard.
Each `accept-loss` failed, named that shard and changed nothing: 198 of 198 reads got 503 `rolled_back`. Beside the running shard it succeeded, and the key's version exceeded the lost one. The shard then survived a power loss.

**A bug, found by reading.** Replicas on empty directories answered the survey for their shard, although its unmounted disks may be the only witnesses. A replica without a history now gives no answer, which adds 14 lines and removes 2.
`UnwitnessedDirectoryTest.acceptLossWaitsForAShardWhoseDirectoriesAreEmpty` failed before.
