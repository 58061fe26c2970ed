# The value log

Relays, the spare, pins and the fixed push budget, which this entry describes, were replaced later ([followers.md](followers.md), [slot-log.md](slot-log.md)).

## Problem

On the reference fleet, 93% of reads missed, and most misses crossed the WAN over TCP: read p99 555 ms. Each key had one
owner, chosen by gossip. An owner that was paused or had lost only its links to other regions kept its keys, and its
neighbours refused their misses.

## Decision

The shard's leader grants each region's slot to one edge, and sends it values through one log ([docs](../docs/contributing/fills.md)).
The rules come from a model-checked protocol. `ValueLogTest` and `TakeoverTest` follow its counterexamples; the rules
were not removed one by one from this code to confirm that each test then fails. These choices are outside the model:

| Choice | Instead of | Why |
| --- | --- | --- |
| Readers learn a grant from the candidates | Grants in the stream | Nothing is added to the path to every edge. A reader's first query after a takeover waits for one retry. |
| The leader compares candidates' echoes with each other | A timeout for the owner | A pause of the leader, or a cut of the region, deposes nobody. |
| Idle candidates report every 500 ms, and the leader calls them when the owner is late | 50 ms for all | 24 reports a second for a slot, not 60. A takeover costs one more round trip. |
| Parity after 8 segments or 8 to 12 ms | Parity with each batch | The transport packs a small segment and its parity into one packet. |
| An owner whose stream is behind answers at once with its valid version | Waiting for its stream | The reader's own stream confirms or refutes the version. |
| One slot per shard | Several | Simpler, and with relays enough for a full region (below). |

## Push policies

Simulated, one run each: one shard at the reference's load (1.25 million keys, Zipf 1.0, 3,900 writes/s), 8 edges, a round
trip of 200 ms, 1% loss, unbounded caches. The store starts empty and the warm-up is 60 s, so the p99 of every row is a
first read: 202 to 212 ms. Origin CPU is not simulated.

```sh
candor simulate hot-keys --edges 8 --shards 1 --keys 1250000 --zipf --write-rate 3900 --read-rate N \
  --loss-percent 1 --warm-up 60s --duration 10s --push POLICY
```

| Reads per write | Policy | Read p50, ms | Snapshot p99, ms | WAN kB/s | Bodies/s | Largest cache, MB |
| --- | --- | --- | --- | --- | --- | --- |
| 1/30 | `never` | 203.8 | 399 | 109 | 314 | 2.5 |
| | `recent` | 1.5 | 216 | 494 | 1,867 | 3.3 |
| | `always` | 1.2 | 467 | 892 | 3,664 | 38 |
| 1 | `never` | 124.2 | 504 | 564 | 1,978 | 36 |
| | `recent` | 1.2 | 212 | 773 | 2,982 | 38 |
| | `always` | 1.2 | 480 | 955 | 3,683 | 62 |
| 3 | `never` | 13.1 | 465 | 774 | 2,619 | 80 |
| | `recent` | 1.2 | 283 | 924 | 3,290 | 82 |
| | `always` | 1.2 | 473 | 1,021 | 3,665 | 98 |

`recent` is the default: it has the latency of `always` with the memory of `never`. The snapshot p99 under `always` was not
investigated. Many keys are absent in these runs, and a cached 404 costs a round trip whenever a create hits its shared ID.

On real processes, `candor-bench/push-policies RATIO` has the same shard with every key stored, and two regions of two edges, one of them 200 ms away, without loss.
One run each; the three runs of a ratio shared a virtual machine (4, 8 and 8 cores).

| Reads per write | Policy | Recent read p99, ms | Visible p99, ms | kB/s per region | Origin cores | Largest cache, MB |
| --- | --- | --- | --- | --- | --- | --- |
| 1/30 | `never` | 213 | 316 | 95 | 0.46 | 4.3 |
| | `recent` | 6.8 | 114 | 366 | 0.49 | 5.8 |
| | `always` | 57 | 251 | 727 | 0.52 | 47 |
| 1 | `never` | 213 | 315 | 641 | 0.60 | 53 |
| | `recent` | 11 | 111 | 854 | 0.66 | 53 |
| | `always` | 206 | 424 | 981 | 0.64 | 81 |
| 3 | `never` | | | 922 | 0.98 | 89 |
| | `recent` | | | 1,276 | 1.10 | 86 |
| | `always` | | | 1,271 | 1.04 | 104 |

At 3 reads per write the machine was overloaded, and all three runs failed the guards for writes and served reads, so their latencies do not count. The other six passed
every guard. Pushing costs the origin 6% to 13% more CPU. `always` has the worse tail here too; a likely cause is that unread keys spend the budget, but that was not traced.

## Reads of recent keys

On the quarter fleet their p99 was 69 to 224 ms. The first guesses were lost pushes and stream gaps. A trace of every wait in the
simulator showed otherwise: when the hot set moves, about 1% of these reads arrive while the key's first request is still under way.
Simulated with 6 edges, a round trip of 200 ms and `--key-lifetime 10s`, one run each:

| Change | Load | Recent read p99, ms | Snapshot p99, ms |
| --- | --- | --- | --- |
| Answer a key's first request with all versions since its tick | 4 shards, 7,800 reads/s | 135 | 471 |
| Also push new write bursts, and batch requests for 10 ms | The same | 87 | 221 |
| | 16 shards, 7,800 reads/s | 43 | 222 |
| | 16 shards, 1,560 reads/s | 174 | 230 |
| Also report the first hit on a pushed key as interest | 16 shards, 1,560 reads/s | 4.5 | 229 |

The 174 was the bursts' own bug: a read that hit at the owner or the standby never became interest, so pushes stopped after the
burst's first seconds. Batching cut the WAN bytes by 15%. What remains is physics: a key that becomes hot is unknown to the region
for a one-way delay.

### Traced on a fleet

A *region fleet* is one region of the reference fleet: 24 edges on 2-core machines in Sydney, 64 shards of one replica on three other sites, 1% loss, 30 million keys,
250,000 writes/s and 6,250 reads/s. Every wait was logged, which itself costs CPU. Each figure is one run, and every run failed the write guard.

| | Run 1 | Run 2, other machines | Run 2 continued, with compiler and collector threads at nice 19 |
| --- | --- | --- | --- |
| Recent read p99, ms | 55 | 54 | 42 |
| Hit p99, ms | 20 | 20 | 17 |
| Visible p99; window p99, ms | 223; 163 | 227; 171 | 201; 167 |
| Highest CPU steal | 39% | 22% | 15% |

In run 1, 2.2% of the recent keys' misses took over 25 ms inside their edge:

| Share of those misses | Waited for |
| --- | --- |
| 1.6% | The query or its answer, while the owner had the value. Four machines were the owner in 62% of such waits. |
| 0.5% | The key's first request, after the hot set moved. That is a one-way delay to the origin. |
| 0.1% | A lost or late push |
| 0.01% | A dependency's delta |
| 0.01% | A key that was not pushed |

So the guesses (a lost push, a push behind its delta, a wrong filter) explain a twentieth. No push was skipped, and of 500 probes 7 waited over 15 ms at their owner, at most 23 ms.
The tail is the scheduler's: the read thread runs 28% of the time, and waits for a processor for another 23%. With half of the 1% lost to first requests, a p99 of 30 ms needs
machines on which a hit's p99 is well below 20 ms.

- **Nice 19** cut the 100 ms intervals in which the read thread waited 60 ms or more from 129 to 77. It is not built: that run was also warmer and had less steal at its worst machine, and a starved collector
  could stall a saturated edge, which was not tried.
- **A second query to the standby** after 15 ms was not built. An asker cannot tell a stalled owner from one that waits for the origin, so each first read would send one, and the standby lacks the hottest keys.
- **Fewer pushes** cannot meet the target. The region gets 89,000 a second because each key is written 27 times for each read. By Zipf's law, computed, an interest of 1.5 to 3 minutes instead
  of 5 to 10 would save about 13% of them, and add requests.

### Late pushes wait

A push used to be skipped when the owner's report was 75 ms late, and each reader of that key then paid a round trip. Now it waits at the leader, and precedes the next answer.
We added the queue to the protocol's model, which then passed every scenario. Without that order it finds a second body in four steps: the leader queues a push, an edge requests the key, the leader answers, and the leader appends the push. Visible p99 was 252 to 499 ms on the reference fleet before; no run compares the two on the same machines.

## Overload and storms

On the fleet, a storm or 2,600 reads/s an edge made regions collapse: edges sent up to 7 MB/s, and one region of 6 had about 20 takeovers
in 10 s. Reading the code against that trace showed five ways in which load caused more load. They were fixed together, so the gain of each is unknown.

| Cause | Now |
| --- | --- |
| A new owner copied the whole slot back to the edge that it came from | The session starts without a scan |
| Unacknowledged copies were sent again every 250 ms, over TCP, to a standby that was only slow | An empty copy probes for a loss |
| A standby that was silent for 1 s was replaced, which costs a whole copy | It is kept until it is gone |
| Scans ran as fast as the receiver acknowledged | They pause for twice the acknowledgement's delay, unless a handover waits |
| A slow owner lost its slot to a standby without a cursor, which blocks every key | That needs a lag of 750 ms |

A storm could also push an owner 16 MiB in a second; the limit is now 5. A simulated storm of 3 million keys (24 edges, 64 shards,
`--push always --storm-keys 3000000`) sent 3.6 MB/s to an edge and refused nothing. The lease age's p99 was 288 ms, and 284 without pushes.

On the reference fleet the four gateways of a region saturated their machines, so they now take no slots. Pushes, copies and pins are about 30% of
an edge's reads thread there, and the standby's part is 9%; keeping its copies undecoded was therefore not built.

### Storms on the region fleet

Two storms of 3 million keys in each run. Both runs missed the 99.9%, and almost all refusals were in the first storm. In the second run, the compiler then took up to a fifth of a core.

| Build | Reads served | Takeovers, without hand-backs | Pushes per slot and second: before; peak |
| --- | --- | --- | --- |
| A slow owner keeps its slot for 1.8 s; half of the budget is reserved | 99.72% | 28 | 1,500; 3,100, within the budget |
| Also poll and flush every 10 ms inside a loop iteration (`c707b4b`), on other machines | 98.5% | 20 | |

Simulated with the final rules (24 edges, 64 shards, 10,000 writes/s, `--storm-keys 3000000`, 3 s, one run each), `--push always` sent the region 18.7 MB/s and refused nothing. The lease age's p99 was 281 ms, and
279 with `--push never`, so the pushes delay no delta. `never` refused 203 of 18,220 misses, which was not traced.

The first trace showed owners that sent nothing for 0.3 to 1 s, because one iteration reads up to 2,048 packets. **Flushing inside the iteration was wrong.** Those owners were saturated, not stuck:
their reports now came on time, but 400 to 800 ms behind. The socket no longer emptied, so tasks starved, and at 31,250 reads/s the region served 11%. Four edges on one core served
19 reads/s with the change, and 176 without. It was reverted.

That collapse exposed a bug. Live owners counted as crashed, and readers fetched without a grant: 1,968 violations of "one refetch", and 149 on the one core, where ping replies were over 8 s late.
Long iterations had probably hidden it, because the monitor's clock advances by at most 100 ms in a poll. An edge from which any message arrives is now not gone. Late replies also count for an
edge's health, and a slow owner without a ready standby keeps its slot three times as long. On the one core, with the harmful flush restored, the first two changes took the violations from 193 to 0 (three loads, one run each).
None of the three has run on a fleet. An edge that is too starved to send anything for 8 s still counts as crashed, which happened once there.

Waiting 500 instead of 250 ms for an owner that reports but hears nothing was dropped, with no measured gain. So was holding that owner's pushes (46 and 42 refusals
before, 45 and 41 after), because its requests flush them.

## A full region

Simulated once at `247375b`: 1,333 edges at 500 reads/s each, 2 s of warm-up from cold caches, then 2 s in which the busiest owner leaves and an edge joins.
It takes 26 minutes, with a heap of 21 GB.

```sh
candor simulate hot-keys --edges 1333 --shards 64 --keys 80000000 --zipf --write-rate 250000 --read-rate 666500 \
  --loss-percent 1 --warm-up 2s --duration 2s --fault churn --check
```

None of 1,321,384 misses was refused, recent keys had a p99 of 6.8 ms, and the busiest edge needed 0.64 of a core at the simulator's costs (8 us a message).
The checker found no violation in 2.7 million reads and 1 million writes, with no fault as an excuse. It counts 1.7% of the reads as unserved, because it runs
without a drain and those still in flight count as timed out; refusals during the warm-up would be in that share too.

The first design relayed only keys that an edge had just missed, and refused 99.9%. Every edge then connected to every owner, which
is 1.6 s of handshakes for each. Now a block of edges asks through one relay per shard, for every key.

## One faulty edge of 24

Simulated, one run each: 64 shards, 1 million keys, 10,000 writes/s, 6,250 reads/s, 1% loss, a fault of 10 s at the busiest owner.
The target is 0.1% of about 58,000 misses.

```sh
candor simulate hot-keys --edges 24 --shards 64 --keys 1000000 --zipf --write-rate 10000 --read-rate 6250 \
  --loss-percent 1 --warm-up 14s --duration 10s --fault FAULT --seed 1
```

| Fault | Refused | Read p99.9, ms |
| --- | --- | --- |
| `pause` | 0.081% | 857 |
| `power_cut` | 0.024% | 781 |
| `remote_cut` | 0.021% | 609 |
| `outbound_cut` | 0.016% | 637 |
| `inbound_cut` | 0.088%; **0.104%** with seed 2 | 1,062 |
| `slow_uplink` | 0 | 1,011 |

An edge with an inbound cut keeps sending, so sparing overloaded edges (above) made its placeholders wait for 5 s, and raised its refusals from 0.079% to 0.128%. If it is
suspected, the wait is now 3 s. Only that row was measured again afterwards. With 24 shards and before those changes, a pause refused 0.091% and an inbound cut 0.105%.

## Several paused edges

Simulated, four seeds each: 3 of 24 edges pause for 10 s (`--shards 64 --warm-up 14s --fault pause --faulty-edges 3`), which hits both holders of a slot.

| | Refused of about 57,800 misses | Read p99, ms | Copies, MB/s |
| --- | --- | --- | --- |
| Owner and standby | 551 to 598 | 1,129 to 1,248 | 1.1 |
| Also a spare with the lasting versions | 152 to 174 | 554 to 611 | 1.5 to 1.6 |
| Also queued pushes | 145 to 157 | 534 to 562 | 1.5 to 1.7 |

On the region fleet, 2 of 24 edges paused for 10 s in a run of 30 s. The others refused 27 and 34 of about 176,000 reads (two runs), and none when the two were killed. No promise was violated.
**The guard still read 99.66% for both pauses**, because it adds refused polls: 572, all of two probes whose bodies were in transit to the paused owner. Such a placeholder waits 8 s, and is polled 286 times.
The window is a round trip plus about 90 ms, and only a second body would close it. Not tried: striping a log with parity over three edges.

## A narrow link

`LogTransportTest` simulates 8 Mbit/s offered to a link of 3 Mbit/s with 1% loss. The log sends 2.88 Mbit/s, and a record is
58 ms late at the median and 613 ms at p99. The p99 was 5,387 ms until three changes, made together: the first interval no
longer measures a rate of zero, delay alone at most halves the rate, and a burst is 10 ms, not 4.
Beside a simulated Reno flow that fills the queue, the log yields down to its minimum: 0.6 Mbit/s against 2.4. With 1% of random
loss it takes 2.4 Mbit/s, and TCP 0.55.

**A cold leader looked like a narrow link.** After a power loss, the audit found the origins' own region refusing misses for 3 s, and no other. The rate was judged once per round trip plus 50 ms,
so on a short path two late reports were a standing queue. With 60% of the reports 100 ms late, `RateControllerTest` fell below twice the minimum rate in 99 of 100 seeds at 1 ms, and 38 at 93 ms. With an
interval of at least 250 ms it is under 3. The audit's run recorded no causes, so this is its likely cause, not a proven one.

**A burst of loss also looks like a narrow link.** In a storm on the fleet, one region refused misses as overloaded for 1.1 s. That run recorded no rates, so the cause is a guess.
In a variant of `LogTransportTest`, a log of 200 KB/s on a link of 1 Gbit/s lost half of its packets for a while. These figures are simulated, from one seed:

| After heavy loss, the rate falls to | Lowest rate after a burst of 0.3; 0.6; 1 s, KB/s | A new log on the narrow link: time to its capacity; p99 delay in the first 11 to 13 s |
| --- | --- | --- |
| 0.8 of the delivered rate (kept) | 145; 71; 65 | 1.3 s; 2.2 s |
| At least a quarter of the last rate | 524; 524; 158 | 1.9 s; 3.8 s |
| At least half of it | 2,097; 2,097; 1,048 | 2.9 s; 4.1 s |

At 70 KB/s, one value of 50 KB exceeds the 450 ms of queueing at which misses are refused. Both limits prolong the flood of a narrow link after each change of leader, so neither was kept.

## An hour of orders

```sh
candor cluster up --secure --fill-logs --shards 2 --regions 1 --edges-per-region 3 --data-dir DIR
candor bench churn --data-dir DIR --processes --departures 60 --orders 3900 --writes 200 --reads 2000 --duration 60m
```

One run of `477021a` on an otherwise idle 8-core AMD EPYC virtual machine **passed every guard**. Edges crashed 30 times and left 30 times, and each rejoined with no state.
None of 6.4 million reads was refused, repeat reads hit 100%, and the history of 1 key in 13 had no violation. The p99 was 14.8 ms for writes and 13.3 ms for reads;
the slowest read took 1.2 s. Since each edge restarts every 3 minutes, no cache grew for the whole hour.

An earlier run, with one shard on 4 cores that also ran builds and simulations, failed two guards: write p99 was 54 ms, and three refusals in one second
violated convergence. Their cause was not recorded. That run predates the changes to copies under "Overload and storms", except the first.

## Failures

- **A request between two entries of one record.** The cursor already covered the record, but the request listed only
  its first entry as held, and the leader sent a second body. That failed 35 of 200 seeds. The model delivers one entry at a time.
- **Copies in a loop.** A deposed owner that was also the standby sent each copy back, so its handover never ended.
- **A takeover whenever a slot fell idle.** The owner changed to the long interval without having announced it.
- **Waiting for the grant after a crash** made 0.4% to 0.6% of reads under churn take three round trips. Readers now act on a refused connection.
- **The code grew,** from 3,293 lines to 5,001. The log needs its own retransmission, parity and rate control, which TCP had provided.
- **A deposed leader dropped its queued answers,** which the audit found as a repeated fill without a fault. It now sends them.
- **A split of a large region.** A reader tried its relays, the candidates and the owner one after another, and timed out 10 s into the fault (2 of 30 seeds at 100 edges;
  the default sweeps are too small for relays). An edge that finds three edges unreachable now pings all of its routes at once.
- **A push that overtook its grant** entered the handover session of an earlier term just before that timed out. The next session skipped its scan, so the body was
  sent again after the following takeover. That was the only failure of `218e862` in 10,000 seeds (6099), 2,500 with `--pages`, 2,000 with `--sql`, 1,000 with both and
  128 with 70 edges. With a scan after any session that ends with unacknowledged entries, all of them pass.
- **An edge that never learned the owner.** Cut off from its region before its first read of a shard, it waited for a notice from a candidate, and refused that shard's misses
  until the cut ended (1 of 1,300 seeds with `--sql`). It now reports to the leader, whose grant names the owner.
- **Storms still cause takeovers.** On the reference fleet, three storms caused 162 grants among 256 slots, and 98.9% of reads were served.
