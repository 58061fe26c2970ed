# Changing a shard's replicas

## Problem

A shard's members were the list in each process's settings. A move needed a restart of every node and refused the shard for 3 s, another count needed a restore, and two changed addresses could
[split the shard](bugs/changed-addresses-split-a-shard.md). The [recovery rule](replica-recovery.md) assumed a fixed, odd set, and a disk that may be old holds old members too.

## The invariant

A *set* is one version of the members. `C(k)` is the voters of version k.

1. **The log decides each version.** A leader that has committed an entry in its term proposes version k + 1, which differs from k in one replica. The first such entry in the log wins. Version 1 is the settings' list, stored before the first append; replicas without a stored set talk only if their lists are equal.
2. **Only committed sets are used, and they spread with every call.** Both ends store the newer set before they act on a request or a reply. So the majority of `C(k)` that commits version k + 1 holds version k, and every earlier entry.
3. **A majority is counted under the newest set known after the last reply.** By 2, a majority of `C(k)` includes a holder of k + 1 if k + 2 is committed. Whoever completes a count is thus at most one version behind, and such majorities intersect.
   An election is void if the set changes during it. A leader counts no commit and no stamp under a set of a later term: its acknowledgements may precede that term's election.
4. **Recovery bounds come from the voters of the newest set.** A replica without memory needs all other voters, or a current majority with its leader. That meets every majority that it was part of, under its set or the next, with one exception: one of two voters can form a majority with a promoted learner alone. It therefore needs the learners' sets too, but not their logs, which no candidate may reach.
   The memory holds the version under which its bounds were raised, and is no source under an older one.
5. **Witnesses move with the shard.** A leader sends a learner the positions that it has seen of the other shards, each second of the learner's 2 s. Only voters answer for a shard in `accept-loss`. A removed origin stays admitted to the mesh, so that edges can show it what it lacks.
6. **An ID is never reused.** Reports, stamps and lag are kept by ID. Ratis, the memory file and an epoch's three bits use the ID modulo 8, and the leader skips IDs whose remainder is taken.

Addresses in the mesh are outside the invariant: a wrong one costs time.

**What remains.** A shard with one voter has one disk. If that returns to an old copy and the host reboots, only [its settings or another node](bugs/former-only-voter-led-beside-later-replicas.md) can reveal it.
A reviewing model found that such a disk ignored even an intact memory, and led at once; `SingleCopyConversionTest.diskFromBeforeTheConversionLeadsNoSecondShard` failed then. With two voters, a replica that returns to an earlier host *and* an old disk, beside a removed replica that missed its removal, is a stale majority of the former three.

## Options

| Option | Outcome |
| --- | --- |
| Ratis's `setConfiguration` | Rejected after reading 3.3.1; see below. |
| One Raft group for each set, with a final entry | Every existing invariant would hold unchanged. But each change would replay the log, elect and begin an epoch, and PostgreSQL would reconnect. |
| A fixed Ratis group, with false match indexes and votes | Every decision of Ratis would need a translation, handovers included. |
| Sets as log entries that take effect when applied or received, as in etcd and MongoDB | Chosen. A stored set never rolls back, so it needs no truncation and no place in a snapshot. |

What the source of Ratis 3.3.1 showed:

- A new leader's first entry repeats only the *new* half of a joint configuration (`StartupLogEntry`), committed or not.
- From one voter to two, a candidate wins on a timeout without the other's vote (`isSingleMode`).
- A single voter asks nobody, so its election would bypass the recovery gate.
- A voter refuses a candidate that its own, older configuration lacks (`VoteContext.checkConf`), and a leader tells a removed candidate to shut down.
- A snapshot carries the leader's latest configuration, which may be uncommitted, and `raft-meta.conf` has no checksum.
- A configuration in the log can be truncated, so "the newest set" would have no order.

Every majority in Ratis comes from `ConfigurationManager.getCurrent()`. `ExternalConfiguration` overrides that one method, which costs a class in Ratis's package and one reflective write.
All eight indexes are always peers, as voters or listeners, so a leader needs no new appender. A ninth peer stores nothing and is asked locally: beside it a learner wins no election, a deposed leader commits nothing, and a single voter passes the gate.
The price is six sleeping appender threads on a leader of three.

A set that takes effect when it is applied has one cost, which the first test of a move found. The leader removed a dead replica of four, answered, and was stopped. The other two had the entry but not its commit, so they still needed three of four.
The leader now commits each set a second time before it answers, which proves that a majority of the new voters has stored it. Until then the shard tolerates only what the earlier set does.

## From a single copy

| Option | Outcome |
| --- | --- |
| Run every single copy on Raft | It would lose its handling of a full disk, and pay for a second log. |
| Close the store, and start a replica in the same process | Loading Ratis, an election and an epoch exceed a lease, and PostgreSQL reconnects. |
| Start Ratis on the open store, and switch the log under the running epoch | Chosen. Commits wait for one checkpoint and one file. |

A marker file tells a restart to delete the unfinished Raft directory. The log begins 2^32 above the write count, so that an old copy of the single disk, whose first index is its write count, always gets a snapshot.

## Announcements

| Option | Outcome |
| --- | --- |
| In each delta, or in the epoch chain | The first costs every tick. The second needs a new epoch, and gateways must subscribe to a replica before it leads. |
| Edges poll their parents | A packet for each edge and interval, forever. |
| A node offers its summary to each peer that it hears from, until that confirms | Chosen. It follows the trees in both directions, so a new gateway learns from its children. A cluster that has never changed sends nothing, and tests one field for each message. |

Each leader also offers to one origin or seed a second, and an origin's hello carries its set. That reaches a fleet that has restarted with addresses of which none is left.
Origins take sets only from origins, because a set names the URLs to which writers send their tokens.

Versions order only one history. After a restore or an accepted loss, edges can hold a higher one. A wall clock in the version was the first idea; a stale disk would then have outranked the running shard.
Instead, a leader with a fresh stamp raises a *generation* above whatever outranks its set.

## Results

Two more bugs appeared in unit tests. "Every peer has accepted the loss" was true of no peers, so a single voter on an old disk forgot the writes that its host remembered.
And an edge offered its summary to a restored shard only once, before that served.

A script moved one of two shards through 1, 5, 3, 4, 1, 2 and 1 replicas, until none of its addresses was left. All processes shared 3 busy cores. Three writers entered at the other shard and only followed redirects; no request was repeated.
Three removed replicas then returned, an edge started with the first list, and every node restarted with its first settings. `candor check` found no violation in any run.

| Run | Reads, refused | Writes, failed | The single copy's commits waited for |
| --- | --- | --- | --- |
| Stored keys | 30,672, 0 | 7,812, 0 | not recorded |
| SIGKILL of one or all replicas in each of 12 changes, some with their memory | 63,562, 4,912 | 16,197, 1,679 | 98 ms |
| PostgreSQL | 33,996, 0 | 8,781, 18 | 41 ms |
| PostgreSQL, after the fix below | 39,224, 0 | 9,763, 0 | 79 ms |

In the second run, the shard was often at one or two voters, where a kill stops it. The third shows an older fault: a successor refused the HTTP writes that had waited for it, until its session had read the checkpoint. They now wait for that too.
The checker saw only the stored keys; the script compared the reads of a row with its commits.

`ReplicaSetModelTest` runs rules 1 to 3 on an ideal Raft with the real `ReplicaSet` and `Quorum`, without lost disks. 20,000 seeds pass. It finds a violation if calls carry no set, or if learners count.
The simulator's shards do not change their replicas.

The change adds about 4,700 lines to the product, and removes 630.
