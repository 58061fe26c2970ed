# Finding forks before elections

## Problem

If most replicas return to old disks and their hosts reboot, the shard continues from an earlier state. The directories that it left behind hold other entries at the same indexes.
Raft orders two logs by their terms alone, and the first term after a reboot comes from the wall clock. With a wrong clock, an [abandoned log](bugs/abandoned-log-with-a-later-term.md) had the later term and won.

`RecoveryGate` guessed from the peers' terms whether its own log was abandoned, which works only beside a running majority. Three cases remained, each now a case of `AbandonedLogTest` that failed before this change:

| Case | What happened |
| --- | --- |
| The abandoned directory starts beside an empty or another abandoned one | It was elected, and served. |
| Its history has an `accept-loss`, or 32 further leaders | It was elected, and its snapshot passed the followers' comparison. |
| The others hold only one write since | The same, because they could not know that write to be committed. |

The guess was also wrong the other way: it refused the only current disk beside a replica that had missed an election.

## The invariant

Replicas forget a committed entry only if a majority loses its memory, and the next leader's term then jumps by at least 2^20. That leader first commits a *branch*: a random 64-bit ID, with its term and a committed index.

1. **Lists hold only committed branches, and only grow.** `accept-loss` does not shorten them.
2. **A replica lists a branch durably before it stores a later entry of that branch.** So every disk that holds a write of a branch names it, and a majority does before the leader serves.
3. **Two replicas exchange a call only if both could be of one Raft history.** One list is a prefix of the other, and a log that has passed a listed branch, by its last term or its commit index, contains that branch's entry.
4. **A replica that precedes both sides of a fork refuses both.**

While no committed entry is lost, Raft's leader completeness gives 3, so no ordinary event is a fork.
A replica without memory takes part only after reports from all others, or from a current majority with its leader. A refused call is no report, so a fork that includes such a replica elects nobody on its side.

The result: *no log wins an election over a write that was acknowledged after that log's last entry, if any replica's disk holds the write.* No clock enters this.

## Options

| Option, compared by argument | Outcome |
| --- | --- |
| The leader draws an ID and sends it, without a log entry | A leader that dies after telling one follower leaves two lists, and a false fork. |
| The list only in the store | A restart cannot apply the last two entries, which is the third case above. A damaged replica would have no list. Hence the file `raft/branches`. |
| Followers list a branch when they apply it, and the leader waits for their reports | The first design. The commit index reaches a follower up to 50 ms after the entries, so a disk could hold an acknowledged write and not its branch. It also adds a heartbeat and a probe to each start. |
| Followers adopt the leader's list before any append or snapshot | Chosen. The commit that begins the epoch is then the majority's report. |
| Compare the lists alone | Misses a directory that continued without a branch of its own: an uncommitted jump, a tail of the common branch, or a directory of release 0.6.0. Hence the second half of 3. |
| Compare in the handshake | A list grows while its connection is open. It is sent again when it has changed, and checked at each call. |

The wall clock stays in the terms, although the invariant no longer needs it. It orders an abandoned log against a host's *memory* when no disk of the newer side is present, and two directories of 0.6.0, which have no branches.
`checkMemory` stays too. It decides whether a host may forget a rolled-back store that took no write, which no list shows.
The followers' checks of committed entries and snapshots stay for the losses without a jump: an `accept-loss` with intact memory, and a machine that is restored with its memory.

## Tests

`ForkDetectorTest` runs the real classes on an ideal Raft group: 1,000 seeds of 12 power losses each, with 3 and 5 replicas, random clocks, snapshots and disk copies.
One property is that nothing forks while one disk has every committed entry. The other is the result above, with arbitrary copies.

| Rule removed from the detector or the model | First failure |
| --- | --- |
| The prefix test | A later write loses, seed 2 |
| The test of the last term | A later write loses, seed 2 |
| The follower's adoption of the leader's list | A later write loses, seed 565 |
| A snapshot's term counts as containing its branch | A false fork, seed 0 |
| The test of the commit index | None: such a log has the earlier term. `AbandonedLogTest.replicaWithEntriesOfAnAbandonedLogNeverBecomesCurrent` covers it. |

The model's first run reported false forks, which were its own: it replayed all but the last two entries of a log. The server counts only the entries that a leader submitted, because the first entry of a term follows uncommitted ones.

## Cost

- One more commit, and one file sync on each replica, when most hosts have rebooted together. A failover reads one key. A call compares two IDs.
- A list grows by about 20 bytes with each such reboot, and is sent once on each connection.
- A replica answers no probe until it has replayed its log, since only then it knows its commit index. After a power loss, the election thus waits for the slowest replay of up to 2 s, and no longer for the second slowest.
- After a power loss, a directory with an *earlier* term and abandoned writes now stops the shard too, until it is emptied. It used to lose the election and stay behind.
- 600 lines of the product are added, 190 of them in the core, and 119 removed. `RecoveryGate` loses 49 lines and three predicates: `isAbandoned`, `isUnknownToMajority` and `isMissingFromRunningShard`, with the report's `awaitsFirstLeader`.

## What no list can show

- A fork of which only one side is present. That is an [old disk](bugs/rollback-without-a-witness.md), which edges, other shards and the hosts' memory reveal.
- A majority on old disks that stops between its first election and the commit of its branch. It has no branch and the later term, so it wins beside the current directory, as if it had served. That directory keeps its files, and reports the fork.

## Independent test

A model that wrote none of the code read it, and tried it on real processes. A power loss there is SIGKILL and the deletion of `replication.memory_dir`, so it drops no unsynced write.

**Ordinary events.** Three writers and three readers ran against one shard and an edge, through 24 faults with 3 replicas and 11 with 5. The faults were power losses, rolling reboots, a minority on old or empty disks, a leader that died before a power loss, and replica 0 initialized again.
In 21 of them, a crash followed a step of the term's jump: its first or a majority's stored term, a random delay, and the first or a majority's listed branch. It hit all hosts, or with 3 replicas also one host or one process.
The shard returned each time, and no replica reported a fork. A checker that shares no code with `candor check` found no violation, and did find those of a falsified history.

| Promise | Cases with 3 replicas | With 5 |
| --- | --- | --- |
| durability, of keys written once | 1,357 | 792 |
| integrity; freshness | 17,497 each | 11,843 each |
| causal order; no resurrection | 12,242 each | 8,705 each |
| `Candor-After` | 4,848 | 3,270 |
| a refused write has no effect | 911 | 748 |
| a repeat gets the first version | 1,240 | 683 |
| convergence, only after the last fault | 250 | 242 |

**Forks.** The abandoned side ran with a clock one day ahead. A running majority kept serving beside it. After a power loss, no leader was elected with the third directory current, empty, abandoned or older than the fork: 204 of 204 reads got 503.
With 5 replicas and one or four abandoned directories, so did 125 of 125.
With the abandoned side emptied, the one current disk served its writes.

**A bug: a downward jump began no branch.** A single copy keeps its backup's list but not its terms, which restart at the wall clock when it is replicated again. If the last branch came from a clock that was ahead, every later term was below it, and `continueIn` took the negative difference for no jump.
An abandoned directory then won beside the current one, and 44 of 66 reads of an acknowledged key got 404. A term below the last branch's now begins a branch too. The same attempt then elected nobody, and `ForkDetectorTest.logsThatContinueBelowTheTermOfTheirLastBranchFork` failed before.

**A gap in the tests.** The fork detector now ends every case that reached the followers' checks of committed entries and snapshots. With both checks removed, all earlier cases of `AbandonedLogTest` passed. `leaderWithoutATermJumpReplacesNoCommittedEntry` fails then, in both of its cases.

**A flaky test.** `LeaderHandoverTest.departingLeaderThatWinsItsOwnHandoverTransfersAgain` waited for replica 0 to lead. Its replicas share a host, so no leader yields to the preferred one, and it timed out when another won the first election.
It now gives replica 0 more regions until that one leads. It passed twice from each of the three first leaders, with unchanged limits and assertions.
