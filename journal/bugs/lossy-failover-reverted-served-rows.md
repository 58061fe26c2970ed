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
