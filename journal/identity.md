# Identities of clusters, histories and placements

## Problem

Nothing identified a cluster. A replica on a staging directory with a higher term overwrote the other
two, a staging edge on a seed's address merged two meshes, an origin with reversed `shards` acknowledged
writes that nobody read, and a changed placement hid saved keys. `ForeignDataTest` and
`StoredSettingsTest` hold the cases. The options below were compared by reasoning, not by measurement.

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
