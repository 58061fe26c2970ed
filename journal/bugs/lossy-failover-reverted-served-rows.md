# A lossy failover or restore silently reverted served rows

**Found by** a model that ran the manual's assumptions on real processes and wrote none of the code.

**How it showed.** An edge served a price of 200. An asynchronous standby without that commit was promoted, or an earlier backup restored. The edge then served 100 under a higher version, and the status was Healthy.

**Cause.** Every reason for a snapshot was treated alike.

**Fix.** The checkpoint has a `ServedPosition`: the LSN of the last transaction that changed a served row, and the start time of a server that had it. Before a snapshot, `LossCheck` looks for a proof:

| Server | Proof |
| --- | --- |
| Another timeline | Its history leaves the stored timeline after that LSN |
| The same timeline | Its WAL passes that LSN, and it has not restarted or its slot was confirmed up to there |

Without a proof it compares the tables with the store. If a row differs, the shard is `rolled_back` until `accept-loss`. The store has lost nothing, so the acceptance needs no other shard and begins no incarnation.

Options that lost: the last stored transaction is usually a fence, so it would refuse idle failovers. `pg_xact_status` of the last change proves nothing, since a restored server reuses IDs. A stored verdict would outlast the right server's return.

**What cannot be told apart.** In one execution, the server restarts, its slot is dropped, and a row is updated, all while no origin is connected. In the other, a base backup is restored and the WAL grows as far. Both show a new start time, no slot and a differing row. Both need an operator.
A commit that the lost primary acknowledged and no origin stored leaves no trace at all.

**Tests.** `PostgresLossIT`, and `CheckpointTest.positionKeepsTheServedPositionOrEstimatesIt`. Two tests of `PostgresRecoveryIT`, and `PostgresListedStandbyIT.listedStandbyThatAnswersNeedNotReplicate`, expected the silent reversion. They now expect the refusal, accept the loss, and keep their assertions.

**Cost.** A lossy failover refuses its shard until an operator acts. Without a proof, the tables are read twice. The position's record grows by 26 bytes, which 0.10.0 ignores.

## Independent test

A model that wrote none of the fix ran it on real processes with PostgreSQL 16.14.

**Held.** With three replicas, four lossless failovers in a row, two while no origin ran, and a slot that was dropped after a restart needed no operator. A restored slot became no proof through three restarts of the origin. A second recovery of one backup to the same timeline ID was refused.
A store of 0.10.0 was refused after a lossy failover, and served after a lossless one. A rolling upgrade of three replicas, with leaders of both releases, copied no table.

**Found and fixed.** A shard was `rolled_back` after a restore on the same timeline. The promotion of that server's standby ended the refusal, and the older row returned, because the new timeline left the stored ID after the stored LSN.
The `ServedPosition` now records that a server without a proof had that timeline or an earlier one. The tables are then compared on every later timeline, until a session follows a server again. The test is `PostgresLossIT.promotedStandbyOfARestoredServerIsRefusedToo`, and the record grows by 1 byte.

**What cannot be told apart.** In one execution, a standby with every commit is promoted and a row is updated. In the other, a backup is restored on the same timeline, its WAL passes the stored LSN, and its standby is promoted, all while no origin is connected.
Both show a history that leaves the timeline after that LSN, no slot and a differing row. The first must need no operator. The test is `restoreAndPromotionWhileNoOriginIsConnectedAreRefused`.

While the shard was `rolled_back`, it stayed refused through a kill and a handover of its leader. An acceptance outlasted a kill of the leader directly after it, and the return of the former primary needed none.

**Later.** Aborted transactions [tell those two executions apart](promotion-hid-a-restore.md).
