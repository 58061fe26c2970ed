# A planned handover refused writes after a short stall

**Found by** a model that read the handover for the cause of rare failures of `HandoverIT`, and wrote none of it.

**How it showed.** A leader got SIGTERM, and a follower was paused for 350 ms at about that time. In 2 of 12 rounds, PUTs at the followers got 503 `no_leader`, although the successor served a moment later. Without the pause, 25 rounds passed. A busy machine causes such stalls by itself; the output of the earlier failures was not kept, so that they had this cause is an inference.

**Cause.** A replica without a leader holds requests only while a majority has answered a probe of the last 300 ms. After a stall, the waiting requests and the vote were handled before the next answer.

Reading also showed a shorter race. The gate checked the leader's index, and the handler read it again, so an election that began or ended in between caused a refusal.

**Fix.** Requests are also held for the first 300 ms in which they find neither a leader nor a quorum. The handler uses the index that opened the gate.

**Test.** `HandoverGateTest`.

**Cost.** A replica that is cut off, or has just started, refuses its first requests 300 ms later.
