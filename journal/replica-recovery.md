# Restarting a replica whose disk may be old

Raft is safe only if no replica forgets a vote or an entry. Suppose A and B acknowledge a write while C
lags, A dies, and B restarts on an old or empty disk. B and C are a majority, and neither has the write.
B cannot tell an old disk from a current one, so the rule must apply at every start.

| option | result |
| --- | --- |
| Plain Ratis | Loses the write by construction. |
| Wait for reports from all other replicas, and vote only for logs that reach the longest | Safe. With one of three down, restarting a second process stops the shard until the first returns. |
| The same, but accept a bare majority if the disk covers the furthest position that an edge has seen | **Lost acknowledged writes, and was the default.** |
| The same, but accept a bare majority if bounds kept in tmpfs are present | Chosen. |

The wrong guess in the third option was that edges witness every acknowledged write. A write is
acknowledged when its delta is sent, not when it arrives. The independent fault audit cut the links to
the edges first (`STALE_MAJORITY`), and the checker reported lost writes. The option and its switch were
removed.

A tmpfs file can be lost but not rolled back, which is the property that a disk lacks. It is raised
before any vote or append reply leaves the process, with three stores to a mapped page. One hole remained:
a replica that moves to another host and later returns finds obsolete bounds. Each run therefore registers
its file's random ID with its peers, and a peer must confirm the ID.

The cost is availability: after a reboot a replica of three needs both others.

Check: three rounds each of `STALE_MAJORITY`, `OLD_DISK` and `EMPTY_DISK` on real processes, 461,836
operations and 33 faults, with no violation.

## The invariant

1. **Entries.** A replica votes only for a log that holds every entry that was committed, or can still be committed, with the help of its copy.
2. **Votes.** A vote that it may have lost is never counted together with anything that it does after its recovery.
3. **Files.** It deletes no log entry before other replicas are shown to hold every acknowledged write.
4. **Progress.** A majority whose disks and memory are intact elects a leader.

1 asks for a high bound and 4 for a low one. They meet at the *synced* entries: only those are ever counted, and an intact disk has them all. So the memory holds two positions.
The bound may come from a peer's report, and then name an entry that existed only in a leader's cache; any other proof may lower it. The synced entry was on a disk, and only
three things lower it: a leader's truncation, another history, or an operator's `accept-loss`.

A lost `raft-meta` is an old disk as far as votes go, and a log that ends before its snapshot holds nothing, so both are repaired in place. Only a missing or unreadable entry or table needs a rebuild.

A majority that loses both disk and memory can continue from an earlier state. [Branch lists](forks.md) keep the two histories apart.

## What Ratis needed

Every vote must pass the rule above, so Ratis runs on a small transport of ours instead of its gRPC module.
That exposed four behaviors, each handled in `RaftTransport` or `QuorumProber`:

- A follower's match index never falls, so a wiped follower would never be sent its entries again.
- The default appender counts the end of a follower's log, from a heartbeat reply, as matched.
- The read index skips its quorum round when the commit index is unchanged, so it cannot date a stamp.
- Recording our probes as responses suppressed Ratis's heartbeats, and an idle group kept electing.

## A false alarm

In 24 failovers, a deposed leader twice heard an edge report its successor's writes before it learned of
the new term. It logged that its store was old and advised `accept-loss`. It still stops serving at once,
but now reports a rollback only after a quorum round that began after the edge's report.

## Replay

The store of a replica has no write-ahead log, so a commit is synced once. A restart replays the Raft log
from the last snapshot, at about 7 us a key. A snapshot per 256 MiB allowed about 10 s of replay, the whole
convergence promise; the audit once saw 8 s, though its cause was not established. The limit is now 48 MiB.
After a run at 20,000 writes a second, all three replicas replayed 1,012 commits in about 2 s.

## A single copy waits for answers, not for a timer

On a starved machine, a single copy on an old disk served for 0.7 s before an edge's position arrived. Its 1 s timer began at the first poll,
before admission, and stalls consumed it. A longer timer would slow every start and keep the race. The origin now queries the seeds and the other
origins, and waits for an answer or a refused connection from each. The 1 s remains as a minimum, for edges that are not seeds. The cost: one silent
peer delays a start to 5 s. Answers are matched by query ID, because a seed's address may be an alias.
