# Races in Ratis, and damaged files

An acknowledged write was lost when a follower voted between an append's term check and its write. No
release up to 3.3.1 has the fix. We moved to 3.3.1, read the titles of Ratis's commits since 3.2.1 and the
changes that concerned votes, appends and step-down, and enforce the missing rules in our transport.

| fault in Ratis | guard |
| --- | --- |
| RATIS-2644: a vote overtakes an append | `CallHandler` runs one call at a time and rechecks the term. By our reading, the recheck alone would let a stalled append truncate a successor's entries. |
| RATIS-2761: a candidate votes for itself under the wrong lock | `RecoveryGate` allows one candidate in each term. |
| RATIS-2902: installing a snapshot drops queued writes | One call at a time. |
| RATIS-2646: a deposed leader waits for its appenders under a lock that they need | `FollowerAppender.stopAsync` completes at once. |
| RATIS-2843: a restarted appender is not counted | The appender never restarts. Our earlier handling of a wiped follower forced that restart. |
| RATIS-2834: a transfer that fails at once stays pending | The call returns a rejection. |
| A signal to the updater is lost if it precedes the wait | `WorkerSignal` keeps it. That class also lets [an entry's steps run inline](write-latency.md#ratiss-steps-run-inline). |
| A repeated append succeeds although its entries are only cached | `CallHandler` compares the flush index. |
| A failed write leaves `raft-meta` or `raft-meta.conf` empty | `MetadataFiles` repairs them at the start. |
| An open segment that ends before the snapshot is kept, and blocks every append | `LogSegments` deletes it. |
| RATIS-2719: closing the log joins the eviction thread under a lock that it needs | `RaftReplica` stops that thread first, by reflection. |
| Closing waits until all committed entries are applied, [even if one fails](bugs/replica-hung-after-a-full-disk.md) | `RaftReplica` stops the applying thread first, by reflection. |

`RatisGuardTest` provokes 2644, 2646, 2719, 2834 and 2843 in real servers, and each test fails with its guard
removed. 2761 and the lock behind 2902 are tested on a stub follower only. 3.3.1 has no injection point between
the check and the write, so the test replaces the log's lock. Two first versions passed without their guards:
a stall of a whole second let the old leader step down before it acknowledged, and 2834 needs the call to fail
before Ratis has finished submitting it. These guards are why the transport stays ours. Their effect on latency
was not measured.

## A follower that never caught up

`eachWipedReplicaReceivesASnapshot` timed out once, and then in 1 of 40 repeats. Ratis collects a request's entries in a buffer, which it does not clear if a read fails. A purge between
two reads left one entry there, and every later request failed its precondition, so the follower received only heartbeats until the next term. Our appender logged that at debug level.
It now reads the entries itself. A test in `RatisGuardTest` fails the second read, and times out without the change.

## When a deleted value leaves

Ratis deletes only closed segments of 16 MiB. An idle leader's log grew by 308 B/s (9,241 B in 30 s), since it keeps
reserving ticks, so a segment closes within 15.2 hours, and a snapshot follows every 17 minutes. The store's rewrite, every 18 to 22 hours, is
the longer wait. It was first timed from the process's start, which daily restarts could postpone for ever; its time is now a key of the store, so it is
in a snapshot exactly when the rewritten files are. The bound of 24 hours is computed from these, not observed.

## A torn entry or damage

Ratis writes zeros ahead of its log, so a torn entry fails its checksum, while a damaged length can look
like the end of the file. Its `WARN_AND_RETURN` policy would accept both. `LogSegments` calls an entry torn
only if no valid entry follows, and its end or a whole sector is zero. A power cut that persists a later
entry before an earlier one therefore counts as damage, and costs a rebuild.

Emptying a damaged replica at once could destroy the last copies of a write. [The rule](bugs/rebuild-discarded-the-only-copy.md) says when it may.

RocksDB's recovery modes cannot tell a torn record from damage either. A single copy records its synced
sequence number in a separate file, synced once a second, and refuses a log that ends below it.
