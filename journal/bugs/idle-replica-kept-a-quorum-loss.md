# An idle replica did not hold requests at its next loss of a quorum

**Found by** a model that read the [previous fix](handover-refused-writes-after-a-stall.md); it was not seen on real processes.

**How it showed.** In a unit test, a replica refused a request without a quorum, regained the quorum while idle, and later refused the first request after a short stall at once.

**Cause.** Only a request that found a quorum reset the start of the 300 ms.

**Fix.** Each poll of the mesh thread does too.

**Test.** `HandoverGateTest.quorumThatReturnedWithoutARequestRestartsTheTimeout`.

**Cost.** None.
