# One migration for old store formats

**Problem.** Every format from 2 on must open, and each had left a branch in running code. Every commit with writes asked whether tag records of format 2 remained.
`EpochChain` had a second decoder, and `Checkpoint` decoded six versions. A reader of those classes could not tell the current format from the earlier ones.

## Decision

`StoreMigration` names all parts. The format number stays 8, because the migration writes only what 0.9.0 reads, and finds its work from the records' contents.

| Part | Formats | Converts | When |
| --- | --- | --- | --- |
| `DirectoryMigration` | 2 to 7 | The identity file, and commits in RocksDB's own log | Each replica, at open |
| `RaftDirectoryMigration` | 2 to 7 | The name of the Raft group's directory | The same |
| `StoreMigration` | 4, 5 | A second checksum of the seen positions | The same |
| `RecordMigration` | 2, 3 | The epoch chain, and tag records, 65,536 a commit | A leader, before its first epoch |
| `CheckpointMigration` | 2 to 6 | PostgreSQL's position and state | The same |

| Option for the records | Verdict |
| --- | --- |
| Each replica rewrites its database at open | Rejected. A replica rebuilds its database from a snapshot and the Raft log, whose old entries write the old encodings again. A new leader also sends such entries to a follower long after that has opened. |
| Rewriting the Raft log | Rejected. Replicas must hold equal entries, and a crash during the rewrite would risk acknowledged writes. |
| Converting each entry as it is applied | Rejected. That is a branch in every commit again. |
| **Commits of the leader, after it has applied the whole log** | Chosen. They are atomic and replicated, and the next leader continues them. An election costs four more reads, and a new shard one more commit. |

A first draft took a checkpoint for current if it had its own state record. Format 6 has that record with version 5, so its PostgreSQL shards would not have started. Reading each release's source showed it.

**Checks.** The fixtures of formats 2 to 8 open with 1 and 3 replicas. PostgreSQL shards written by 0.6.0 (1 and 3 replicas) and by 0.9.0 (1) followed their database after the upgrade, and an unchanged row kept its version.

A second model checked `ffd18622`. `43a08f9`, `98f15d6`, `b14e640` and `d1d01d8` each ran `cluster up` with PostgreSQL 15, with 1 and with 3 replicas, and this release opened all 8 directories with no step.
In each, 97 rows and 20 HTTP keys kept their bodies and versions, and rows that changed while it was stopped, or later, were served. Backups with PostgreSQL were not run again.

It also ran docs/deployment.md on five hosts, each a network and mount namespace: for a new cluster and with the upgrade from 0.6.0 at `9361d37b`, and with the upgrade from 0.9.0, host by host, at `ffd18622`.
Every write got 204, both edges served every key, and the status was Healthy. `sysctl` was omitted, a script ran the units' commands with 400 MiB heaps in place of systemd, and only one host ran `aot-cache`.

## What cannot move

| Code | Reason |
| --- | --- |
| `StoredHistory` and `MappingAgreement` call the migration's decoders | The checks for forks and for conflicting settings decide whether a replica may vote, take a snapshot or start, so they precede any leader. |
| `store adopt`, and its fallback for a missing list of origins | Format 2 has no cluster ID, and only the operator knows it. |
| A checkpoint's unknown marker templates, mapping fingerprint and system identifier | Earlier formats did not record them. They are "unknown" until the source's next session, which needs the settings and the database. |
| `ReplicationSlot` drops a slot without a cluster ID | That slot is in PostgreSQL. |
| `ColdStart.NO_TAG`, the lowest tag, and `Version`'s short index of a whole tick | Clients hold versions that earlier releases issued. |
| The order of `VolatileReplicaState`'s slots | It is the current layout. |

## Deleted: code for nodes of 0.8.0

They share wire version 6, but their replicas could not communicate with later ones. A hello without the announcement's flag is now malformed, so such a node connects to none of this release.
Status no longer sends `departed_regions`, fills in missing fields, or accepts an edge without a summary. The rules for [later releases' additions](../docs/contributing/wire-format.md#additions) stay.
