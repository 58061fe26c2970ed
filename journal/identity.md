# Identities of clusters, histories and placements

## Problem

Nothing identified a cluster. A replica on a staging directory with a higher term overwrote the other
two, a staging edge on a seed's address merged two meshes, an origin with reversed `shards` acknowledged
writes that nobody read, and a changed placement hid saved keys. `ForeignDataTest` and
`StoredSettingsTest` hold the cases. The options below were compared by reasoning, not by measurement.

## Explicit bootstrap

This replaces the creation and adoption of IDs that the next three sections describe.

**Problem.** Nodes guessed whether an empty directory was a new cluster or lost data, and whether a directory at new addresses had moved or was a copy. Each guess had an execution that looked the same and needed the other answer. Five expected failures recorded them, and seven earlier bug files patched the guesses.
On real processes, 0.6.0 answered 404 from an empty directory. It also acknowledged writes with a `shards` list that named a wrong address for the other shard.

**Mechanism.** The operator says what no node can know. `cluster_id` is a required setting. Only `store init` and `store restore` create a history, and only `store adopt` moves one. `StoreBootstrap` compares the directory with the settings before any port opens.

The table under [Cluster](#cluster) rejected a name in the settings, because it is copied with the file. That is still true, and two things limit the harm. The sample file has no ID, and a directory is also tied to its addresses. The wrong guess there was that a generated ID avoided the operator's decision. It only moved the decision into heuristics.

These options were compared by reasoning:

| Question | Chosen | Rejected |
| --- | --- | --- |
| Which replicas run `init`? | Any, but only replica 0 gets a history, and the others copy it | A history derived from `cluster_id` on each: a shard that is initialized again would equal the lost one, and could overwrite a returning disk. A random one on each: the same command on every host would make three shards |
| The syntax of `cluster_id` | A name. 16 hexadecimal digits keep their value, so a released cluster keeps its PostgreSQL slots and stored positions | Only digits: names make the refusals readable |
| A directory of format 2, which has no IDs | `adopt` derives its history from the ID and the addresses, so its replicas agree without a protocol | Taking the configured ID at the first start is adoption by guess again |
| A restored backup at new addresses | It needs `adopt` too | An exemption: a staging copy with production's file would take production's slots, which the derived ID used to prevent |
| `adopt` of another cluster's directory | It needs `--from-cluster-id` | Without it, the remedy for a move would relabel a wrongly mounted disk |
| Who confirms a changed `shards`? | An edge or another shard | The shard's own replicas share its mistake. A cluster of one shard needs nobody, since its list is only its Raft group |
| `cluster up` on other ports | It adopts its directories and keeps the ID. A copy of its directory gets a new one | Always a new ID, as before, which orphans the PostgreSQL slots |

The first draft of the confirmation had a hole: a replica with a changed list waited, but two empty replicas copied it and served, since they had no earlier list to compare. Its claim now says that it waits, and nobody copies it. The new list is also stored only after the confirmation, or a second start would pass.

**What went with it.** Edges send no probes, and no longer delay their connections by up to 2 s to learn the ID. The provisional PostgreSQL slot and its renaming are gone, as are the second checksum of `seen-positions`, the four claim states, and the upgrade and restore IDs.

**Cost.** One setting, one command for each new shard, and one for each directory after a move of all addresses. An origin whose `shards` has changed serves only once it reaches an edge or another shard. No request path changed.
The commit adds 983 lines of code and removes 768, so it is not the saving of 300 that a design review estimated. `ClusterAdmission`, `ShardHistory`, `HistoryClaim`, `StoreIdentity`, `AdmissionGate`, `SeenPositionFile` and `ReplicationSlot` lose 350 net. `StoreBootstrap` adds 193, `ClusterStores` 123, and the rest is commands and launchers. Tests gain 532 lines and lose 320.

**Tests.** `BootstrapTest` and `BootstrapIT`. Each of the six cases of `BootstrapTest` failed with its check removed. `cluster up` also opened the directories of all four earlier store formats, with PostgreSQL and 1 or 3 replicas, and kept the slots of formats 3 to 5.

**What remains.** Two clusters with one `cluster_id` and the same addresses are one cluster to every node. An old copy of a shard's own directory, or a second `init`, [needs a witness](bugs/rollback-without-a-witness.md). Replacing two of three addresses while their replicas still run can split a shard, because that list is also how two lost hosts are replaced.

## Cluster

| Option | Outcome |
| --- | --- |
| A cluster name in the settings | Copied with the file, and unsafe by default. |
| An exact hash of `shards` | Breaks the rolling replacement of one address. Kept as a test for overlap, which also separates a cluster restored from another's backups. |
| One ID for each shard | Needs no creator, but an edge would have to reach every shard before it trusts a peer. |
| One ID, created when every origin has none | Chosen. Shards serve without it, so its creator is no coordinator. |

Refusing a peer does not stop writers, so a contradicted origin must stop itself. A vote cannot say
which of two shards is wrong. The rule is therefore that an origin confirmed in this run continues, and
an unconfirmed one stops.

## History

Putting the ID into the Raft log is too late, since a foreign log wins before it is compared. Putting
it into the Raft group ID would rename the directories of existing stores. It is compared when a
replication connection opens. A directory of format 2 has no ID, and letting it adopt the majority's would
reopen the fault. It gets a random upgrade ID instead, and the history lists those present at its creation.

### Empty replicas beside a foreign directory

The [fleet audit](audit.md) found two empty replicas that adopted the third's history, which came from another cluster: it was the only one on offer.
A claim now names its cluster, and a replica adopts a history only once it has learned the same cluster ID. It takes that ID from its own shard only after the other nodes
have had their time to answer. A cluster with one shard and no running edge has no such node, so the foreign history is still adopted there.

| Option, compared by argument | Why not |
| --- | --- |
| Adopt only a majority's history | The foreign directories can be the majority, and a shard could no longer recover from one surviving disk |
| Never take the cluster ID from the own shard | A cluster with one shard could not replace a disk while its edges are down |

## Copies

Staging is usually made from a disk snapshot or a backup, which copies the IDs. The audit put such a directory
back into production, where it deposed the leader. IDs are now tied to the addresses. A random new ID would need the
moved replicas to agree again, and could merge a foreign directory that moved with them; a hash of the old ID and the new
addresses needs no agreement. It is stored only after admission, so a start with wrong settings leaves the directory intact. The cost:
a cluster that changes all addresses at once must drop its old PostgreSQL slot.

## Epoch chain

It grew by about 22 bytes with each election, and travels in datagrams. It keeps 32 links. Treating an older witness as
covered would let an edge keep a lost value, and treating it as a rollback would stop the shard. The edge drops its entries
instead, and the origin still stops if the witness has seen more writes than the oldest link.

## Placement

A scan of the own store is not enough: under `shard: 0`, shard 0 loses no key, passes, and answers 404
for the keys of shard 1. A shard therefore refuses the keys that it gains until every other one has
stored the same rules. Edges with old rules may cache a 404 from the former shard, so each change
invalidates all absent keys.

A wrong guess: that an edge with the new rules serves a moved key at once. The read times out while the
region's owner has the old rules.

An edge with old rules answered a query from its entry of the former shard, and the wire format relabelled it with the
asker's shard, where nothing invalidated it. It now refuses queries for keys that it places elsewhere.

## Host names

A UDP session kept its first address, and the JDK caches a lookup for 30 s. Resolving every link on a
timer would cost a lookup for each of a region's edges; only sessions that send without an answer do it.

## Independent test

A model that wrote none of the code read the explicit bootstrap, and tried it on real processes.

| Attempt | Result |
| --- | --- |
| An origin and an edge without `cluster_id`; an empty single copy; a second `store init` | Each exited with 2, and named the cause. |
| A directory of another cluster, at a start and with `store adopt` alone | Each exited with 2, and no file changed. |
| Three empty replicas | 51 of 51 reads got 503. |
| Replica 0 emptied and initialized again under load, twice among 3 and once among 5 | It was refused, and the others took writes. Emptied again, it copied them. |
| A wrong address for the other shard, with no other node, at two starts | 77 of 77 reads and both writes got 503 `cluster_conflict`. With its own list it served again, alone. |
| A single copy at a new address | It exited with 2. The other shard waited, and after `store adopt` an edge served both. |
| `cluster up` after its only origin lost its directory | It exited with 2. |
| Three replicas of 0.6.0, one of them behind, and `store id` while they ran | After the upgrade and after a power loss, an edge served all 200 keys at their versions. |
| A backup of 0.6.0, restored to replica 3 of 5 at new addresses | It exited with 2 until `store adopt`. The shard then served all 200 keys. |
| Two empty replicas take the third's history ID, all lose power, and the third starts unmounted | **An empty shard was served:** 99 of 99 reads of an acknowledged key got 404, and the returning disk was a fork. |

### A history ID without data

**Cause.** An empty replica stores the ID at its first handshake, and the data arrives later, after minutes for a large shard. Meanwhile its directory equals one from `store init`, so it passed the ID on, and replicas without any data elected a leader.

**Fix.** A replica's claim says that it may be copied only if it has applied an entry or a snapshot, or if `store init` created it. `is_initialized` marks the latter until its first entry. The same attempt then got 503 for 102 of 102 reads, and served the key once the disk returned.
It adds 36 lines, removes 9, and costs one file sync in a shard's life. `AbandonedLogTest.replicasThatHaveCopiedNothingElectNoEmptyShard` failed before it.

| Option, compared by argument | Why not |
| --- | --- |
| Store the ID only with the first data | A crash in between leaves data without an ID, which could then join any history. |
| `store init` writes a first entry, and an empty log is no candidate | Every new shard would begin with a snapshot transfer, and with replica 0 as its leader. |

The changed tests are as strict as those of 0.6.0. Each removed case either tested the learning of IDs, which is gone, or is a passing case of `BootstrapTest`.
