# An invalid dependency beside a dead shard stopped a live one

**Found by** a model that tested the PostgreSQL connector and wrote none of it.

**How it showed.** One unissued version refused every read; malformed text twice a second refused 91%.

**Cause.** An unconfirmed version ended the session, which then replayed it.

**Fix.** It now counts as invalid, and its transaction follows every shard.

A silent shard may be alive and serving edges, with ticks ahead of this one's, so only its lease's expiry hides the version that the transaction meant.
The 1.1 s now count from the commit, which the next fence dates. The waits no longer add up, and reads wait out the lapse.

**Open.** If such commits follow each other within about 0.2 s, or a version needs the silent shard's confirmation, the lease stays lapsed for longer than
reads wait. The old row may be served for 0.9 s after the commit, and the new one only from 1.1 s, so no shorter wait is safe.

**Tests.** `PostgresShardsIT.unissuedVersionOfASilentShardDoesNotStopTheStream` and `malformedDependencyBesideASilentShardRefusesNoRead`; expected to fail:
`frequentMalformedDependenciesBesideASilentShardRefuseNoRead`.

**Cost.** A read can wait for about 0.3 s.
