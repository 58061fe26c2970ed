# A promotion hid a restore

**Found by** a model that tested [the refusal after a lossy failover](lossy-failover-reverted-served-rows.md) and wrote none of it.

**How it showed.** While no origin was connected, a database was restored on its timeline, its WAL passed the last served change, and its standby was promoted. The snapshot reverted served rows without a refusal.

**Cause.** The timeline's history was the only evidence, and it equals that of a failover without loss. That was recorded as a proof that no fix exists, but the origin can leave evidence of its own.

**Fix.** Once a second, the origin takes a transaction ID and rolls it back, and the next fence carries that ID. The commit log is replicated, so the ID is aborted on every server that has the fence. A restored server has not assigned it yet, or has given it to a transaction that most likely committed.
`ServedPosition` keeps the three IDs before the last change, and the first and last three after it. If one from before the fork is not aborted, `LossCheck` compares the tables. A failover without loss never fails that test.

| Option | Why not |
| --- | --- |
| The status of a committed ID | A restored server reuses it, and commits too |
| Read the old timeline's WAL at the stored LSN | A checkpoint after the promotion recycles it |
| A counter in the publication's comment | It is DDL, which fires event triggers and needs ownership |
| A table, sequence or large object | It needs privileges, and appears in dumps |

**What remains.** The restore is missed if no stored ID lies between the backup and the fork, which needs a backup from the last second before the last served change. It is also missed if the restored server aborted each of those IDs too, or vacuum has removed their status.
An ID with every fence would shorten that second to 25 ms, for one more round trip each; that was not built. `restoreThatAbortsTheSameTransactionsBeforeAPromotionIsRefused` is expected to fail.

**Tests.** `PostgresLossIT.restoreAndPromotionWhileNoOriginIsConnectedAreRefused` was expected to fail, and now also runs with reused IDs. `promotedStandbyThatLacksOnlyFencesNeedsNoOperator` covers the other side, and `CheckpointTest` the format.

**Cost.** One rollback a second in `pg_stat_database`. The position's record grows by about 40 bytes, and by 120 while no row changes; 0.11.0 ignores them.

## Independent test

A model that wrote none of the fix ran three planned switchovers in a row on real processes with PostgreSQL 18, each after 4 s without a write, and with a write directly after the promotion. None needed an operator, and the new row was served after 1.5 s. It did not repeat the restores.
