# The checker and the audit missed some violations

Found by models that reviewed the changes to tests and wrote none of them.

| Gap | Now | Test |
| --- | --- | --- |
| `candor check` counted no refusal before the first fault, and so none in a run without faults | They violate convergence from 10 s after the first read. A history declares intended overload as `OVERLOAD`, which permits no repeated fill | `FaultChecksTest`, `FaultAuditIT.keepsPromisesWithoutAFault` |
| It compared version tags only within a key | Within a shard, and in accepted dependencies | `VersionTagTest` |
| Since watches have heartbeats, the audit recorded no comment as a read, because the last event was never `snapshot` | Comments count again, and each heartbeat is a read at the end of the second for which it vouches | The audit |
| Watches were suspended during an accepted loss | Only conditional and repeated writes are, whose versions and keys the loss removes | The audit |
| Under overload, unanswered reads were only reported, and every region counted as degraded | On one machine an unanswered read fails the audit, and only the flooded edge is degraded | The audit |
| Lincheck ran 150 interleavings of the hit path | 600 again | `HitPathConcurrencyTest` |
| `RollingRestartIT` ran only 200 operations a second in plaintext | `make audit` also runs 1,500 with TLS and two regions | The same |
| `RelayTest` allowed 40,000 bytes beyond a window | Only the last push may exceed it | The same |

Two of the stricter tests fail on 3 cores, which [saturate](saturated-edges-refuse-reads.md): the overload left 33,483 of 119,808 reads unanswered, and the cluster of the rolling restart refused reads while it was cold, once for over 10 s.

**Cost.** A benchmark whose edges refuse reads without a fault now fails. `bench ramp` fails only the step.
