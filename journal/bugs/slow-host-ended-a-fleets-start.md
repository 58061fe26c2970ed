# A slow host ended its part of a fleet's start, and then held up its region

**Found by** a model that ran a fleet benchmark.

**How it showed.** On a host of one core, `candor fleet up` ended with "the nodes are not ready after 0 s", although `--ready-timeout` was 150 s.

**Cause.** The command asked its JVM once whether it was ready, and that request times out after 120 s. Reading the code showed a second fault: the other hosts wait for 95% of their region's edges, so in a region of seven hosts, one failed host ends the start of all.

**Fix.** The first wait uses `--ready-timeout`. A region of three hosts or more may lack its largest one. The run then fails the guard for workers without a summary.

**Tests.** `FleetPlanTest.regionOfSevenHostsIsReadyWithoutOneOfThem`. The first wait has no test, and neither fix was tried with a failed host on a fleet.

**What remains.** A host that has no worker costs each step of a plan 30 s.
