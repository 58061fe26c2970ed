# One refetch per region

The promise is easy in a stable region: one owner per key and one flight per key. All the work was in
owner changes and in counting the exceptions. The simulator's `churn` profile records no fault, so the
checker excuses nothing there. Figures are simulated unless they name real processes.

## Owner changes

| Design | Result under graceful churn |
| --- | --- |
| A new owner asks the previous one once | Repeated fills in three seeds of four |
| It asks the origin only after a round in which no former owner was fetching the key, takes their recent versions, and gets the rest by handover | 0 of 200 seeds |
| The same, after hot keys began to subscribe sooner | 1 of 300 |
| Only the present owner subscribes, and an edge that loses a key cancels its subscription | 0 of 1,000 |

In the third row a leaving edge still had a subscription when it exited 4 s later, so the origin pushed
versions that nobody received. We had thought that declining to renew was enough, but an edge could start a
new subscription after it had left.

## A slow owner is not a crashed one

Edges used to skip an owner after 450 ms of silence. The simulator accepted that, because it recorded every pause
as a fault that excuses repeats. Then 108 real edges on machines at 95% CPU repeated 703 of 231,000 sampled fills
with no fault injected. The `stalls` profile pauses every node for 100 to 900 ms at a time and excuses nothing.

| Design | Failing seeds |
| --- | --- |
| Skip an owner after 450 ms, or when its stream lags by 700 ms | 91 of 100 |
| Route around it after 1 s, but let the stand-in ask it; skip it only when it refuses connections, is silent for 5 s, or is suspected and silent for 1 s | 6 of 300 |
| Also count barriers that a resumed origin answers together as one, so that they end no subscription | 0 of 300 |

The price is availability. When an owner's machine vanishes without a reset, misses on its keys are refused for
a few seconds, until membership suspects it.

## Overloaded owners

A fleet of 10,111 edges repeated 3,319 sampled fills with no injected fault, and an overloaded storm 3. The reports keep
up to five samples each: 5 have the reason `retry` and 12 `owner_changed`. The `stalls` profile had missed both kinds,
because its pauses end before any timeout. The `overload` profile pauses groups of edges for up to 6 s and delays links
for up to 3 s. It produced both reasons, and failed 85 of 100 seeds. The fleet left no message traces, so the causes below
come from the code and the simulator; their shares on the fleet are unknown.

| Reason | Cause | Change |
| --- | --- | --- |
| `retry` | A slow link to the origin looked cut, so the owner asked again through a detour, and both queries were answered. The fleet's samples are from the start of its first load, when the owners probably had no connections yet | A query keeps its ID on every route, and the origin executes the first copy. A subscription moves to the new route |
| `owner_changed` | A pause of 3 s counted as a crash | A kernel acknowledges for a paused process (`TCP_INFO`), and such an owner gets 8 s |
| `owner_changed` | An owner that membership removed was dropped after 200 ms of silence | It is asked until it is gone by the same rules |
| `owner_changed` | Two edges with different views exempted each other, and a stand-in skipped lower-ranked edges | An exemption names the group. A stand-in asks the whole ranking, and is asked in turn |
| `owner_changed` | An owner without a stream gave up its keys and kept its copies | It goes on fetching. If that fails too, it passes the copies on |
| `owner_changed` | After a pause, old snapshot queries fetched versions whose pins (2 s) had expired but that the origin still kept (3 s) | The origin sends no version that was replaced over 1 s ago |

The changes were measured together; `SlowOwnerTest` isolates most of them.

| Build | Failing `overload` seeds |
| --- | --- |
| Before | 85 of 100 |
| The first five changes | 2 of 200 |
| Redirects are numbered, since a late copy moved a subscription back to a paused detour; an unusable push cancels the subscription before the next query | 1 of 600 |
| The last change; a suspicion counts only while this edge runs, since its refutation may be unread | 1 of 1,000 |
| The wait for a former route also counts only running time | 0 of 600 new seeds |

Runs of 80 s, in which overloaded edges resign, found one more cause in 80 seeds: an edge that was addressed as the owner but was
outside its own ranking did not ask the removed owners.

Extending the sweep from 10,000 to 25,000 seeds found another (seed 24030). Delayed gossip had left an edge's region clock 2.4 s behind.
When it jumped forward, a new suspicion looked old, and a pause of 5.5 s counted as a crash. The age is now bounded by the edge's own timer.

With 64 shards, 3 of 24 seeds failed because the simulator dropped fills from the full inbox of a paused edge. TCP does not
drop part of a stream, so that profile now keeps them (0 of 40). It does not model the transport, which closes a silent
connection after 3 s and discards what the kernel has not taken. A paused owner with a large backlog can so lose answers.

On 12 real edges with 1,000 reads/s, four pauses of 2 to 6 s that the checker was not told of caused 1,384 repeats in 56,543
fills before, and none in 62,962 after. Refused reads rose from 3,258 to 4,006. That is one run each, on a busy machine.

No timeout is right for every pause. Reads must be served 10 s after a fault, so a longer pause is a crash.

### Serving a paused owner's keys

We considered letting a stand-in ask the origin at once, which would send a body only if the region has not had it. That
keeps one body per version, and would serve most misses. But a declined query is a second request for the key, which the
promise also forbids, and leaving it out of the fill log would only hide it. We did not build it. Misses behind a paused
owner still wait.

The excess of 2 s behind a paused gateway came from the probe, which counted a 503 as stale until it arrived. It now ends the
stale period when the refused poll was sent, and counts that poll as an unserved read. On 10 real edges the excess p99 went
from 2,049 to 71 ms, while the time until the value is visible stayed at 2.3 to 2.5 s. This is a change of the measurement,
not a gain, and both runs fail the guards for served reads and write latency.

## Refusals after an outage

Killing 5% of a 704-edge fleet's processes gave 3 sampled refusals more than 10 s later. Our first guess was a dead owner. But
that run had 13 timeouts in all, the steady run before it 14, and the slowest served snapshot took the whole deadline. The
simulator shows such refusals with packet loss alone. While a snapshot waited for one retransmitted fill, its frequently
written keys went stale; it started again, and their fills could be late in turn. Attempts now overlap.

| A further attempt | Refused | Snapshot p99 | p99.9 | Bodies/s |
| --- | --- | --- | --- | --- |
| Never | 12 | 1,261 ms | 1,800 ms | 3,551 |
| Every 500 ms (chosen) | 0 | 933 ms | 1,206 ms | 3,695 |
| Every 350 ms | 0 | 880 ms | 1,220 ms | 4,020 |
| Every 250 ms | 0 | 804 ms | 1,116 ms | 4,104 |

```sh
candor simulate hot-keys --edges 6 --shards 32 --keys 500000 --zipf --write-rate 20000 --read-rate 1400 --duration 50s --large-percent 0.2 --loss-percent 4
```

The simulator charges one round trip for a loss, and needs 3% of loss to show the fleet's tail. On 12 real edges with 4% loss,
`bench outage` had 1 refusal and a slowest snapshot of 1,761 ms before, and none and 1,109 ms after (one run each).

## Counting repeats

Each exception must be counted, so each fill has a reason. At first the owner supplied it.

| Design | Result |
| --- | --- |
| The owner says `owner_changed` if its group ever lost a member | On real processes, first reads after a start were `owner_changed`, because groups change while a region forms. Repeats during a split were `invalidated`. |
| Only members that vanished without leaving count, for 15 s, and any silent member counts | Dropped. It still labels every fill near a crash as a repeat, and misses an owner that restarts before anyone notices. |
| The origin keeps one bit per key ID and region, and for 5 s the IDs that each delta cleared | Kept. Exact within an epoch, and the owner's heuristics are gone. |

The bits cost 5.7 MB per origin at 1.5 million IDs and 30 regions. The checker does not trust the label:
`owner_changed` without a fault in the schedule is a violation.

When the checker stopped letting an origin's crash excuse repeats of answers that had arrived long before,
two more wrong labels appeared, one in each of two sweeps of 500 seeds. `retry` hid an eviction, and an
owner that had evicted the newest version but still pinned an older one reported no eviction. Now the owner
reports every key that it has ever evicted, and the origin drops that reason unless the body is a repeat.

## A slow answer is not a lost one

A timeout followed by a retry repeats the body whenever the origin is merely slow, which is when it hurts
most. An overdue owner sends a barrier, which the origin answers in order, and asks again only if the
barrier overtakes the answer. We did not build the timeout variant.
