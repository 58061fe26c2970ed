# Snapshots timed out at a handover

**Found by** [thirty regions](../ladder.md#thirty-regions), where every refusal without a fault began near a handover.

**Causes.**

- A new leader has no versions from before its epoch. An owner repeated such a snapshot's request for 900 ms, and meanwhile held back the key's requests for later ticks, also those of plain reads.
- Every shard's ticks jump by up to 500 at each election, and a leader dropped a request that was 1,000 ticks old without an answer.
- Before a handover, the leader paused its answers until every region had acknowledged its log. That took a round trip of the farthest region, or 400 ms.

**Fix.** An edge ends a snapshot's fetch once its own stream shows that the tick has left the leader's history, and the read starts again. The leader answers an outdated request with the latest version.
Before a handover it sends the unacknowledged segments a second time, and waits for no acknowledgement. No message changed.

**Measurement.** Two shards of three replicas and two regions of two edges ran on five cores of a busy machine, with a round trip of 330 ms and 1% loss of datagrams. The load was 1,000 writes and 1,000 reads a second for 2 minutes.
A patched `LeaderHandover` made each leader hand over after 2 to 6 s. The first and last rows alternated.

| Build | Handovers | Reads refused, of about 130,000 | Violations of one refetch | Snapshot p99, ms |
| --- | --- | --- | --- | --- |
| 0.9.0 | 62, 59, 59 | 722\*, 71, 75 | 6, 0, 0 | 1,777, 1,778, 1,780 |
| `a1e26efa`: the first two causes | 60 | 56\* | 4 | 1,478 |
| `dcd363c8` once, and `00c90748`: all three | 65, 64, 62 | 0, 0, 0 | 0, 0, 0 | 980, 993, 971 |

\* A simulation shared those cores. With 15 storms of 40,000 keys and 48 handovers, `00c90748` refused none of 100,008 reads.

`HandoverReadTest`, lengthened, separates the changes. These figures are simulated:

| Build | Loss | Handovers | Reads refused | Read p99, ms | Bodies sent again |
| --- | --- | --- | --- | --- | --- |
| 0.9.0, with a pause of 400 ms | 1% | 200 | 578 of 30,855 | 1,800 | not counted |
| `a1e26efa` | 1%; 3%; 5% | 100 each | 0; 1; 4 of about 14,500 | 1,011; 1,051; 1,238 | 0; 0; 0 |
| Repeats, without a last parity | 1%; 3% | 100 each | 0; 0 of 11,780 | 787; 898 | 0; 2 |
| `dcd363c8` | 3%; 5% | 100 each | 0; 0 of 11,780 | 938; 942 | 0; 1 of 42,178 |

We did not try to answer until the last moment: a segment that its parity cannot restore would then be lost with the log.

The six violations in 0.9.0 had, as far as they were printed, a wrong label. A revalidation after an epoch's first delta was logged as `retry` if it met a second handover, and the checker excuses only `invalidated`.
The four of `a1e26efa` were bodies that were sent just before a pause. At 330 ms, a retransmission came after its end.

**Tests.** `HandoverReadTest`, and in `ValueLogTest`: `outdatedSnapshotGetsTheLatestVersion`, `pausedLeaderRepeatsLostSegmentsWithoutAReport` and `revalidationKeepsItsReasonAcrossLeaders`.

**Cost.** A handover sends a round trip's worth of each log twice. A segment whose copies and parity are all lost is fetched again from the successor.

**What remains.** On the fleet, before `dcd363c8`, one of 95 handovers went to a replica that had never led, on a machine with heavy steal. No value arrived for 1.3 s after it began to serve, and 49 reads timed out. We did not reproduce that.
