# Writes took effect after a suspend, although reads had denied them

**Found by** a model that tested clock faults and wrote none of the code.

**How it showed.** An origin's machine was suspended for 20 s. After the resume it forwarded batches whose keys edges had served as 404. It also answered 404 for the keys of a running commit, and then published that commit.

**Cause.** The forwarder converted its deadline once to the monotonic clock, which stops in a suspend. And a suspend of any length advances the lease clock by 7 s, which is less than the commit timeout of 8 s.

**Fix.** Each forwarded attempt reads its deadline from the lease clock. After a jump of that clock, no stamp is issued until the running commit has ended. Undoing the commit instead would turn each small step of the wall clock into 504s.

**Tests.** `ShardClientTest` and `SequencerTest.noLeaseDeniesACommitThatSpansASuspend`.

**Cost.** After a step of the wall clock, leases return one commit later.
