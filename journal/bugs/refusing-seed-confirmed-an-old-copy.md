# A seed that refused connections confirmed an old copy

**Found by** a model that tested the confirmation of restores, and wrote none of it.

**How it showed.** A single copy rebooted onto an old copy of its files, while a firewall rejected connections to its running seed. It served the old value at a lower version, and acknowledged a write. After the heal it was `rolled_back`. With dropped packets it waited.

**Cause.** The confirmation shared the startup wait's list of pending seeds, from which one refused connection removes a seed for good. A copied or moved directory raises no versions, so nothing else protected the readers.

**Fix.** The confirmation needs an answer from each seed. The wait after a power loss is unchanged.

**Test.** `OriginNodeTest.replacedDirectoryWaitsForASeedThatRefusesConnections`.

**Cost.** A restored, adopted or copied directory waits until its seeds have started, or until `accept-loss`.

**Independent test.** A model that wrote none of the fix followed the manual's restore on three replicas, also with a stopped seed. A single copy waited for a stopped seed, named it, and served after its start or after `accept-loss`. With no extra step, `candor cluster up` started a directory of 0.10.0, a restored one, and a copy with another boot ID, both for one single copy and for two shards of three replicas.
