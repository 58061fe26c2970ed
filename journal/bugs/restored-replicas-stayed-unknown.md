# Other nodes never learned a restored shard's replicas

**Found by** a model that tested the operator's tools and wrote none of them.

**How it showed.**

| Procedure | Result |
| --- | --- |
| `--reset-replicas`, or a restore, with new addresses | Other nodes refused the new voters. With 2 of 3 running, nothing was served |
| Two shards move together, each after a replica change | Each redirected the other's writers to its former address, permanently |
| A restore at the address in `shards`, after a move with `candor shard` | The edge never found it. After the edge's restart, it served a lower version |
| An empty replica whose ID is above 2 | It stayed `recovering`, without a probe of one peer |

**Cause.** An origin announced nothing if its set equalled its *own* settings. An announcement replaced the configured addresses for good. A new history outranks the former announcement only once it serves, for which it needed the nodes that refused it.
The probes were started only when an announcement changed, which it does not if it arrived before the replica joined the history.

**Fix.** An adopted or restored history always announces its set. If that does not outrank the known one, a peer keeps it as a candidate: it admits those addresses, and counts their answers in a survey.
While a shard is silent, gateways and origins also contact its candidate and its configured addresses. A gateway sends its position there, so the loss is found before the shard serves. `StartupWait` follows announcements, and a replica starts probes at each change of its own set.

| Option, compared by argument | Why not |
| --- | --- |
| Every shard announces | The hello of a new origin with a mistaken `shards` would replace the right addresses at its peers |
| `adopt` deletes `announced-replicas` | A third shard passes the former announcement back, and a reset would forget the other shards' moves |
| Surveys count the configured addresses | Removed replicas that still run there would answer for their shard |
| A new history lists the former addresses, so that nodes with only those admit it | A staging copy with production's ID and seeds would then be admitted too |

**Test.** `RecoveryProcedureTest`: `runningEdgeFollowsResetReplicas`, `shardsThatMoveTogetherFindEachOther`, `edgeFindsARestoreAtTheAddressInItsSettings` and `shardWithTheFormerListRevealsARestoreAtANewAddress`.

**Cost.** A restored or moved shard has the gossip of one whose replicas have changed. While a shard is silent, a gateway sends 5 datagrams a second to each configured address that is no replica.
