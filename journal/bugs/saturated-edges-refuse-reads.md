# Saturated edges refuse reads (open)

**Found by** the project's fleet runs and large simulations: see [cursors](../cursors.md), [the fleet](../fleet.md) and [read admission](../read-admission.md).

**Symptom.** Connected edges without spare CPU time refused reads in storms, after heals and after a leader's loss. Heavy overload lapsed leases and delayed hits.
In a simulated region of 1,333 edges with two slow tree levels, leases lapsed 0.5% of the time. Some fleet runs' violations were never traced.

**Cause.** Partly known: saturated gateways, the JIT compiler and takeovers.

**State.** None was reproduced again, and no fix or test exists. The fleet runs need many machines, and the simulation did not finish in 200 s on four cores.
The later onset of the [read limit](restarted-edge-refuses-as-overloaded.md) has not been measured under these loads.
