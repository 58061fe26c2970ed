# An invalid dependency beside a dead shard stopped a live one

**Found by** a model that tested the PostgreSQL connector and wrote none of it.

**How it showed.** One unissued version refused every read; malformed text twice a second refused 91%.

**Cause.** An unconfirmed version ended the session, which then replayed it.

**Fix.** It now counts as invalid, and its transaction follows every shard.

**Open.** That takes 1.1 s if a shard is silent, which lapses the lease. The silent shard may be alive and serving edges, with ticks ahead of this
one's, so only the lease's expiry hides the version that the transaction meant. Skipping the wait would risk a wrong order.

**Tests.** `PostgresShardsIT.unissuedVersionOfASilentShardDoesNotStopTheStream`; expected to fail:
`PostgresShardsIT.malformedDependencyBesideASilentShardRefusesNoRead`.
