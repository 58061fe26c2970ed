# With one of three replicas down, rebooting a second stops the shard (open)

**Found by** a model that compared the manual with the promise of convergence.

**How it shows.** Two of three replicas run and reach each other, but elect no leader until the third returns or is replaced. No data is lost.

**Cause.** A rebooted replica has lost the [memory](../replica-recovery.md) that proves its disk current.

**Why no fix is possible.** Let A and B acknowledge a write while C lags, A stop, and B reboot. If B's disk is an old one, B and C hold exactly what they would if the write had never happened, where they must elect a leader. Electing one loses an acknowledged write to a single disk fault, which durability forbids.
Asking the edges instead was built, and lost writes in the audit, because a write is acknowledged before an edge has its delta. Five replicas survive one that is down and one that reboots.

**Test.** `RebootedMajorityTest`, which is expected to fail.
