# The value log

## Problem

On the reference fleet, 93% of reads missed, and most misses crossed the WAN over TCP: read p99 555 ms. Each key had one
owner, chosen by gossip. An owner that was paused or had lost only its links to other regions kept its keys, and its
neighbours refused their misses.

## Decision

The shard's leader grants each region's slot to one edge, and sends it values through one log ([docs](../docs/fills.md)).
The rules come from a model-checked protocol. `ValueLogTest` and `TakeoverTest` follow its counterexamples; the rules
were not removed one by one from this code to confirm that each test then fails. These choices are outside the model:

| Choice | Instead of | Why |
| --- | --- | --- |
| Readers learn a grant from the candidates | Grants in the stream | Nothing is added to the path to every edge. A reader's first query after a takeover waits for one retry. |
| The leader compares candidates' echoes with each other | A timeout for the owner | A pause of the leader, or a cut of the region, deposes nobody. |
| Idle candidates report every 500 ms, and the leader calls them when the owner is late | 50 ms for all | 24 reports a second for a slot, not 60. A takeover costs one more round trip. |
| Parity after 8 segments or 8 to 12 ms | Parity with each batch | The transport packs a small segment and its parity into one packet. |
| An owner whose stream is behind answers at once with its valid version | Waiting for its stream | The reader's own stream confirms or refutes the version. |
| One slot per shard | Several | Simpler. It is not enough for a full region (below). |

## Push policies

Simulated, one run each: one shard at the reference's load (1.25 million keys, Zipf 1.0, 3,900 writes/s), 8 edges, a round
trip of 200 ms, 1% loss, unbounded caches. The store starts empty and the warm-up is 60 s, so the p99 of every row is a
first read: 202 to 212 ms. Origin CPU is not simulated.

```sh
candor simulate hot-keys --edges 8 --shards 1 --keys 1250000 --zipf --write-rate 3900 --read-rate N \
  --loss-percent 1 --warm-up 60s --duration 10s --push POLICY
```

| Reads per write | Policy | Read p50, ms | Snapshot p99, ms | WAN kB/s | Largest cache, MB |
| --- | --- | --- | --- | --- | --- |
| 1/30 | `never` | 201.6 | 399 | 96 | 2.5 |
| | `recent` | 4.4 | 214 | 493 | 2.7 |
| | `always` | 1.3 | 286 | 891 | 38 |
| 1 | `never` | 113.1 | 424 | 750 | 36 |
| | `recent` | 1.2 | 208 | 942 | 38 |
| | `always` | 1.2 | 476 | 1,088 | 62 |
| 3 | `never` | 10.5 | 401 | 1,144 | 80 |
| | `recent` | 1.2 | 289 | 1,220 | 82 |
| | `always` | 1.2 | 285 | 1,283 | 98 |

`recent` is the default: it has nearly the latency of `always` with the memory of `never`.

## One faulty edge of 24

Simulated, one run each: 24 shards, 1 million keys, 10,000 writes/s, 6,250 reads/s, 1% loss, a fault of 10 s (`--fault`).
The target is 0.1% of about 57,700 misses.

| Fault | Refused | Read p99.9, ms |
| --- | --- | --- |
| `pause` | 0.068% | 848 |
| `power_cut` | 0.014% | 670 |
| `remote_cut` | 0.005% | 521 |
| `outbound_cut` | 0.009% | 566 |
| `inbound_cut` | 0.067% | 1,010 |
| `slow_uplink` | 0 | 1,002 |

## A narrow link

`LogTransportTest` simulates 8 Mbit/s offered to a link of 3 Mbit/s with 1% loss. The log sends 2.88 Mbit/s, and a record is
58 ms late at the median and 613 ms at p99. The p99 was 5,387 ms until three changes, made together: the first interval no
longer measures a rate of zero, delay alone at most halves the rate, and a burst is 10 ms, not 4. The tables above predate them.
A TCP flow on the same link was not tested; a limit that yields to delay should lose to it, down to its minimum.

## Failures

- **A request between two entries of one record.** The cursor already covered the record, but the request listed only
  its first entry as held, and the leader sent a second body. That failed 35 of 200 seeds. The model delivers one entry at a time.
- **Copies in a loop.** A deposed owner that was also the standby sent each copy back, so its handover never ended.
- **A takeover whenever a slot fell idle.** The owner changed to the long interval without having announced it.
- **Waiting for the grant after a crash** made 0.4% to 0.6% of reads under churn take three round trips. Readers now act on a refused connection.
- **The code grew,** from 3,293 lines to 5,001. The log needs its own retransmission, parity and rate control, which TCP had provided.
- **A full region collapses.** Simulated with 1,333 edges at 500 reads/s each, from cold caches, with 1.5 s of warm-up and one
  owner leaving, 99.9% of misses were refused and the busiest edge needed 1.28 cores. After the changes to the rate limit, an
  eighth of that (167 edges, 8 shards, 3 s of warm-up) refused 17%, with 0.84 cores. The cause is not established. Likely parts:
  a cold edge holds no version of a hot key, and so uses no relay; repeated queries bypass the relay and add to an owner's
  backlog; and an owner sheds by the leader's queue, not by its own. Several slots per shard would be the next step.
