# A restore served lower versions and took writes

**Found by** two models that tested the operator's tools and the documented assumptions, and wrote none of the code.

**How it showed.**

| Case | Result |
| --- | --- |
| `store restore` with all nodes stopped | 155 reads at a tick 19 s below the served one |
| A second `store init` | 404 at version 0 |
| A restore with earlier placement rules, while the other shard was paused | Two shards owned one key, and an acknowledged write was never served |
| A restore at a new address | Running witnesses [refused its handshake](restored-replicas-stayed-unknown.md), one restarted edge confirmed it, and it served |
| `--reset-replicas` beside a running majority | Only the manual's "make sure" prevented two histories |

**Cause.** A restore left no mark, so its start was that after a power loss, which ends after 5 s of silence.

**Fix.** The history ID says whether a history was adopted or restored. Its first epoch only checks the store. `HistoryConfirmation` then waits, without a timeout, for a majority of each other shard, for the seeds, and for the reported ticks to stop rising.
A second epoch records the ID in the store. For a restore it adds one jump and raises the minimum tick. A store without a write gets the wall clock as its minimum, since a second `init` looks like the first.
A single copy's [host record](old-disk-served-without-a-witness.md) adds the jumps of the history that the restore replaces.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where is the mark? | In the history ID, which empty replicas copy with the history | A file, which a follower that wins the first election lacks. A key written by the command, which a replica loses when it rebuilds its store from the log |
| A new incarnation? | No. The chain stays, so a late witness still makes the shard `rolled_back` | An incarnation accepts every loss in advance, also one whose current directory still exists |
| One epoch or two? | Two. The first one's link keeps lost versions in `Candor-After` refused | One link cannot both exclude the lost ticks and contain the raised version |
| A jump? | Yes. It covers a clock that is behind, and the auditor knows it from `accept-loss` | The wall clock alone |
| Does a move raise versions? | No. It loses nothing, so entity tags stay valid | |
| Does a seed that refuses connections block? | Yes, until it starts or an operator runs `accept-loss` | To excuse it, since a stopped edge knows no position. That [let an old copy serve](refusing-seed-confirmed-an-old-copy.md) |
| How is a running source found? | By a witness whose ticks rise | A probe of the former addresses in the command. Another service may have the port by then, and the operator's host may lack the path |

`accept-loss` ends the wait for seeds, and for shards whose hosts refuse connections, which the [restore across a placement change](backup-from-before-a-moved-key.md) needs. It never ends the wait for a silent shard or a serving source.
The admission after 2 s of silent probes stays. It guards only against wrong settings, and the survey now needs a handshake with every shard.

**What no fix reaches.** Take a reset or restore whose former replicas are dead, and one whose former replicas are cut off together with their edges. The new history receives the same messages in both, and must serve in the first. The former replicas stop once a witness of the new history reaches them.

**Test.** `OriginNodeTest`: `replacedDirectoryWaitsForASilentShardWithoutATimeout`, `unwitnessedRestoreExceedsTheLostVersionsAndALateWitnessStopsIt`, `secondInitializationExceedsTheLostVersions` and five more. `RecoveryProcedureTest` follows the manual on whole nodes.
Two tests had a restored shard serve while the other was stopped. `LostDependencyTest` now starts that one first, and `StoredSettingsTest.backupWithAKeyThatMovedLaterServesOnceThatIsDeleted` runs `accept-loss`. Their assertions are unchanged.

**Cost.** A restored or moved shard is down while another shard lacks its majority, and starts about 1 s later beside witnesses. After a restore, edges fetch every key again and entity tags change. A new shard commits one more epoch. The store format is unchanged: release 0.10.0 ignores the new key.

## Independent test

A model that wrote none of the change ran these on real processes.

| Case | Result |
| --- | --- |
| Two shards restored at once with TLS, one at a new address; the waiting leader killed | The successor waited too. Both then served above the lost versions |
| `If-Match` after a restore | 412 for the backup's tag and the lost one, 204 for the new one. A lost `Candor-After` got `lost_version` |
| A watch, and an edge of 0.10.0, across a restore that lost nothing | Both got the raised versions, also of absent keys |
| A reset beside the running majority, under load | Refused, as was `accept-loss`. No request to the majority failed |
| A restored shard that reboots alone after its confirmation | Served without an operator |
| A seed behind a firewall that rejects connections | [An old copy served](refusing-seed-confirmed-an-old-copy.md) |
| A restore of the only shard beside its source | [`accept-loss` succeeded](loss-was-accepted-beside-a-serving-source.md) |
| A move of a shard that was once restored | Raises the versions again, because `store adopt` cannot tell whether the restore was confirmed. That is safe, and the manual now says so |

The changes to `LostDependencyTest` and `StoredSettingsTest` follow the new procedure, and keep every assertion.
