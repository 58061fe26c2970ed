# Gateways that are slow but alive

On 1,000 machines, 4 to 13 of 30 regions refused reads while the JVMs that held their gateways collected garbage
([fleet.md](fleet.md)). Failover reacts to silence, and to lag behind a fallback. Neither helps when the parent and all its
fallbacks are equally slow: each late push restarts an orphan's wait to become a gateway.

## Options

| Option | Result |
| --- | --- |
| Every edge with lapsed leases subscribes to the origins | Not built: hundreds would do so at once, also in every partition |
| A second tree in reverse rank order, used while leases lapse | Not built: it needs nothing from the slow edges, but would be active during every heal |
| **The slow edge announces that it is not eligible** | Built. The region keeps one tree per stripe, and slow owners are replaced too |

## Results

Simulated, one seed, dissemination only: two regions of 60 edges, 16 shards, 32,000 writes a second, and a fault of 30 s in
one region. `candor simulate overlay --scenario slow` and `--scenario pauses` inject the first two kinds of fault; the figures are from a
scratch driver of the same classes. They give the share of those 30 s in which a healthy edge lacked a lease.

| Fault | Edges affected | Before | After | Healthy edges serve after |
| --- | --- | --- | --- | --- |
| CPU 200 times slower | 4 gateways | 0% | 0% | No lapse |
| CPU 200 times slower | The top 24 | 98% | 92% | 32 s |
| Pauses of 1.5 s, 0.1 s apart | The top 24 | 80% | 9% | 4 s |
| Pauses of 4 s | The top 24 | 94% | 28% | 10 s |
| Pauses of 0.8 s | All 60, and all are counted | 49% | 50% | |
| All input 1.2 s late | 4 gateways | 98% | 13% | 6 s |
| All input 1.2 s late | The top 24 | 98% | 92% | 29 s |

No origin had more than 6 subscribers, against 4 without a fault. A slow edge's history and reorder buffers stayed below 1 MB (2.3 MB
before). After the fault, gateways that were 200 times slower held every lease in 0.9 s (6.6 s before), and the top 24 in 10.5 s (12.5 s).
Gateways that were 1,000 times slower had not recovered when the run ended 15 s later, before or after. The simulator charges a whole batch
at the speed at which it began, which may explain that.

**Two rows are not solved.** Those edges keep up as leaves, and notice the overload only once they inherit a duty. They
resign in successive groups, and each group needs 3 s or more. The reverse tree would bound that. Nothing here was measured on real processes.

## What failed

- A heal must not move gateways, so stalls are exempt for 15 s after a silence. At first 2 s of silence sufficed. A slow path
  causes such silences itself, and the late gateways were bypassed after 21 s instead of 6. It now takes 10 s.
- The check ran before the trees were recomputed, so a stalled successor kept its new duty through one more pause.
