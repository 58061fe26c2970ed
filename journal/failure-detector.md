# One failure detector

`PeerMonitor`, `SlowPathMonitor` and `FillLaneMonitor` each had a record and a ping loop for the same peer. Callers combined ten predicates, with silence
timeouts of 1 ns, 50, 125, 250 and 1,000 ms. Nobody could say which evidence may repeat a fill, and [one combination did so under overload](bugs/backlogs-count-as-a-split.md).

Now `FailureDetector` has one `PeerRecord` for each peer, one loop, and one function that returns `HEALTHY`, `SUSPECT` or `FAILED`.

## Options

| Option | Result |
| --- | --- |
| A verdict that depends only on the peer | Rejected by reading. A relay must be skipped after 125 ms, but a new standby costs a copy of the slot. A late former owner is usually busy with its handover, and failing it would fetch its values again. |
| The caller names an `Expectation`: a silence timeout, and the worst verdict that lateness can cause | Chosen. Four rows replace the callers' own thresholds. |
| One check for a blocked and for a slow fill lane | Rejected by reading. A stalled copy would then start the count toward a split, although small answers still arrive. The record has both waits, which share their pings. |
| Backing off the pings to a silent peer | Rejected by reading. The replies of a late peer must arrive more often than the 125 ms timeout, or it looks silent and its queries are forwarded. |
| Taking the owner's health from the lateness over TCP | Rejected by reading. Large answers would then depose an owner. It still uses the replies that end a silence. |

## What changed

- A peer that membership suspects used to be routed around even while it answered. Now suspicion only makes silence count from the last answer.
- The timeouts of 50 and 250 ms, for a standby's probation and for candidates in a split, are 125 ms.
- All pings carry a time, so any reply ends a silence.
- A message costs one map lookup, not three.

| Pings to one peer in 5 s, while reads time out every 50 ms (fake clock) | Before | After |
| --- | --- | --- |
| It is silent | 116 | 70 |
| It answers after 600 ms | 236 | 70 |

Each late reply used to end the fill lane's check, and the next timeout restarted it with two pings at once.

We had expected to delete 250 lines, and deleted none: the three classes had 504, and the four new ones have about 540. The timeouts that fail a peer
each come from a tested fault, so all of them stay. CPU time and throughput were not measured.

## Not done

`Election` still deposes an owner that is only as late as its region. With four real edges on one core, nine overloaded runs had about 50 takeovers. Many had no cursor and
came 1.5 to 2 s after the last, so each blocked every key and could start a copy of the slot. The likely cause is that a deposed owner
loses its load and then outranks its successor, whose lease lapses under that load. That is the largest amount of work that lateness still creates here.

## An owner that is as late as its region

Storms caused 162 grants among 256 slots on the reference fleet. `Election` compared the latest echo and health of the owner and a candidate. Saturated edges stall in turns,
and regain their leases one after another, so some candidate always looked better for 250 ms.

The leader now keeps each reporter's `Lateness`: the peak excess of its round trip over its base, which decays by half of the elapsed time, and its lowest health of 1.8 s. The owner may lag
by twice the candidate's peak on top of the old margins. In a region that is on time the peak is near 0, so a paused owner is replaced as before (`TakeoverTest` is unchanged).

`LateRegionTest` had a takeover in two of its cases before, and has none now. **Wrong guess:** delays that rise and fall by up to 1 s in different phases caused no takeover in the old code, because an
echo that still advances already had 1.8 s. Only stalls and health did. The rule's gain in a real storm was not measured by itself.
