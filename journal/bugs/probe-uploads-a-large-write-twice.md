# The client's probe uploaded a large write twice

Found by a model that tested the fix for [a wrong client clock](client-clock-delays-writes.md) and wrote none of it. It was never released.

**Symptom.** A `candor put` whose upload took over half of its timeout always failed.

**Cause.** The attempt that asks for the shard's tick was the whole request.

**Fix.** Above 4 KiB, the probe is a batch of one line for the same key, which requires the key to be both present and absent. The conditions are in the body, so it writes nothing even if a proxy drops `Candor-Ticks`. If its answer has no tick, the whole request is the probe again.

**Test.** `TickProbeTest`.

**Cost.** None.
