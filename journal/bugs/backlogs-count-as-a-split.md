# Two backlogs counted as a split region

**Found by** a model, in a search for three repeated bodies in an overloaded run without a fault. That run itself [is not explained](#the-run-that-started-the-search).

**Symptom.** When every edge of a region had a backlog of 225 to 450 ms for 8 s, readers bypassed the owner and fetched without a grant, which breaks one refetch.
For the next 30 s, 1.15 s of lateness sufficed.

**Cause.** A path counts as slow if its pings take over 450 ms while both edges have round trips to the leader below 450 ms. But a ping waits in both backlogs.
The rule was sound while a ping had 900 ms, and [halving that](owner-path-just-below-the-lease.md) broke it. One timely grant was also enough, however late the owner had been before.

**Fix.** A grant carries the owner's round trip instead of a flag. The two round trips bound the two backlogs. Lateness fails an owner only after 7.1 s
without a grant in which either was over 450 ms, or their sum reached the ping's round trip. Until then queries only go through another candidate.

| Other option | Why not |
| --- | --- |
| A whole lease for the ping again | It brings the earlier bug back where no other candidate has a better path. |
| A sum below 450 ms | A region that is over 225 ms from the leader could never split. |
| Each round trip less its minimum | An edge that is no candidate starts to report only when it is already late. |

**Test.** `SlowOwnerTest.backlogsThatAddUpToALatePingRepeatNoBody`. `PartialPathTest.distantEdgeWithASlowPathToTheOwnerFetchesForItself` checks that a distant region still splits.

| Backlog of each edge, for 15 s (fake clock, 150 keys) | Repeated bodies before | After |
| --- | --- | --- |
| 200 ms | 0 | 0 |
| 250 ms | 164 | 0 |
| 400 ms | 170 | 0 |
| 300 and 600 ms in turn | 104 | 0 |

**Cost.** About 50 lines, and up to 4 bytes in a grant. In a region that is over 225 ms from the leader, a path that is faster than twice that distance no longer splits it.
A narrow link that fills again there also waits 7.1 s each time, unless another candidate is reachable. A backlog that delays only TCP still looks like a slow path.

## The run that started the search

Four real edges shared one core, with 2 shards, 100,000 keys, 8,000 writes/s and 20,000 reads/s. The build had prototypes of the read path, switched off. In one of three runs,
three versions that were pushed within one millisecond were sent again 1.5 and 1.7 s later. The origins' and edges' logs were not kept.

The bug above fits it: a former owner that bypasses its successor lacks only the latest pushes. But it needs 7.1 s of lateness, or an earlier run's probation, and nothing shows either.
These attempts used the code before the fix, and none gave such a repeat:

| Attempt | Takeovers | Repeats |
| --- | --- | --- |
| 312 simulated runs of 20 s: 4 edges on one core, slowed up to 40 times and paused for up to 2 s, with 300 to 20,000 keys, 1,000 writes/s and 1,500 reads/s, a tenth of them snapshots | 4,064 with the next row | None |
| 326 such runs of 25 s, with overlapping queueing of up to 1.5 s on single lanes and up to 40% loss | | In 5 runs, which began with a split request: 4 for a slow path, and 1 after 8 s of silence |
| 6 real runs of 9 s with the same set-up, on one cluster with TLS | 25 | None in 280,000 fills |
| 3 real runs of 28 s, with 6,000 writes/s and 7,000 reads/s | 24 | None in 365,000 fills |

The real runs logged each takeover, failed peer, unacknowledged ping and dropped record. They had none of the last three. Takeovers often came 1.5 to 2 s apart, which also fits the delay.
Reading the handover, the copies and the pins found no other cause. If it recurs, `candor_origin_value_log_events_total` shows whether a `split_request` or only a `grant` preceded it.
