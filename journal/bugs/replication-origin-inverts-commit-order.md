# A session with a replication origin inverted commit order

**Found by** a model that tested the PostgreSQL connector and wrote none of it.

**How it showed.** With one clock and no fault, 105 of 1,305 snapshots showed a commit without an earlier one of another shard.

**Cause.** For such a transaction, the stream carries the origin's timestamp in place of the commit time. It got the previous fence's instant.

**Fix.** The local time is not in the stream, so the origin reports such a commit like a clock step, and edges
[prove the order by stamps](clock-offset-inverts-commit-order.md). A model that tested this fix found that a streamed transaction that starts with DDL
has no Origin message. A streamed one now counts too if the server has any replication origin, or if its timestamp is from an earlier instant.

**Test.** `PostgresShardsIT.commitWithAReplicationOriginFollowsAnEarlierCommitOfAnotherShard`.

**Cost.** An edge keeps the report of a step for 2 s, since a new leader would not repeat it. For 4 to 6 s after such a commit, a snapshot is refused if rows of two of its shards each change about once per round trip. With
a commit on each shard every 22 ms and a round trip of 60 ms, that was about four of five snapshots.
