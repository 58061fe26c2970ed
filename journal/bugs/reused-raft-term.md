# A directory of an abandoned log passed as current

**Found by** a model that tested disk replacements and wrote none of that code.

**How it showed.** Two of three replicas were replaced, and the shard continued from the third. Later one of the two returned on its original directory. It became current, and as the leader served replaced values.

**Cause.** The survivor did not know the last term of the other two, so that term was elected again. Raft takes entries with equal terms and indexes for equal, and appended the new log to the abandoned one.

**Fix.** A replica that starts without its memory, and has followed no leader since, rejects the next 2^20 terms. Its rejection names 2^20 times the wall clock's second, plus a random number below 2^20. Every majority that can have forgotten a term has such a replica. If no majority of the others had recovered before it, it also deposes a leader of those terms, which may have been paused.
The abandoned log then has lower terms: it wins no election, and matches no later entry. A replica whose committed entry contradicts its leader's says so in `/status`, and keeps its files unless the leader sends a snapshot.

A new history ID would not do, because a majority on old disks looks like a power loss.

**Test.** `AbandonedLogTest`, `CallHandlerTest.rebootedMajorityDeposesALeaderThatMayHaveMissedAnElection`.

**Cost.** The first election after a power loss takes one more round: 0.1 s, or 1.2 s if only one replica is current. Terms have 16 digits.

**Assumption.** The order of the terms needs the wall clock only if all replicas return to before a power loss, after which the abandoned log drew a term of its own. With a clock behind that draw, the [abandoned log has the later term](abandoned-log-with-a-later-term.md).
