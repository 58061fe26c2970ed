# The CPU cost of the stream

The target is 5% of a core for 64 shards, 250,000 invalidations a second and a million cached objects.
We went from 17% to 12% for a leaf, and missed it.

## Roofline

One push of 32 deltas, decoded and applied in a scratch harness without sockets, in microseconds:

| | Back to back | After a 5 ms sleep |
| --- | --- | --- |
| Empty cache | 20 | 110 to 150 |
| A million objects | 93 | 245 to 275 |
| The same with transparent huge pages | 55 | 190 to 220 |

At 200 pushes a second the work is 1.9% of a core with warm caches, and 5.4% with cold ones. The sleep itself
costs about 65 us, or 1.3%, before TLS and TCP. On this shared virtual machine every wake-up starts cold, so
the number of wake-ups matters more than instructions do. A leaf's profile: residency filter and index 26%,
other work per delta 27%, kernel 12%, TLS 7%, and most of the rest Netty and control messages.

## Changes

`candor bench stream --edges 14 --separate-edges 2`, variants interleaved, at a load of 25 to 85 on 32 cores.
Each figure is one leaf process; addresses decide which edges are leaves. Differences under 2 points are noise.
An attempt on a separate machine ran too many variants at once and timed out, so there is no quiet figure.

| Change, cumulative | % of a core | B per invalidation |
| --- | --- | --- |
| Start: 4 stripes, 5 ms bundles | 15.6, 17.3, 17.7 | 3.4 |
| History and receipts in arrays, one decode, a smaller filter | 16.8 | 3.3 |
| 10 ms bundles | 14.0, 14.4, 14.5 | 3.2 |
| 2 stripes | 12.0, 14.0 | 3.2 |
| **Half the control packets (the default)** | **9.4, 11.5, 12.4, 12.6** | **3.2** |

The arrays gained no measurable CPU, but cut a leaf's history from 4.8 to 1.2 MB. Reading a busy datagram
socket every 2 ms gained gateways little: 25 to 26% before, 22 to 24% after.

| Alternative to the default | % of a core | Why it is not the default |
| --- | --- | --- |
| `-XX:+UseTransparentHugePages` | 8.0, 9.9 | Its effect on tail latency and resident memory is not measured |
| 1 stripe | 7.9, 8.4, 8.5, 10.6 | Leases lapse in a storm (stripes.md) |
| 1 stripe, 20 ms bundles | 6.7, 7.3, 10.0 | That, and 10 ms more window |
| 20 ms tick (2.75 B) | 8.2, 8.5, 8.9, 12.9 | A write waits for its tick, and has 25 ms in all |
| 5 ms tick (3.60 B) | 9.8, 13.4, 15.3 | It does not shorten the window, which starts at the acknowledgement |

Keeping the ticks of dependency constraints in a primitive queue gained nothing, although the profile gave
their removal 9%, and was reverted.

Ten edges pinned to one core, with empty caches, one stripe, 15 ms bundles and 500 ms renewals, used 43% of it.
One of them was the gateway. `group_by_host` lets such a host receive 7 Mbit/s instead of 70.

## On a quiet machine

[stream-cost.md](stream-cost.md#the-cost-per-delta) cut the work per delta, which saves 27% when 25 edges share a process.
A leaf with its own process and a million objects gained nothing measurable, so the target is still missed.
`candor bench stream --edges 14 --separate-edges 4`, alternately, in % of a core:

| Commit | Leaves | Gateways |
| --- | --- | --- |
| `cac0089`, before | 6.4 to 8.9 | 14 to 19 |
| `7916701`, after | 6.5 to 9.0 | |

Those changes left alone the wake-ups, the residency filter and the index, which the roofline above is made of.
