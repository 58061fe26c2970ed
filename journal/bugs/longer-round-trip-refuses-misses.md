# A longer round trip refused most misses

**Found by** a model that tested the fill path and wrote none of it.

**Symptom.** When the round trip between two regions grew by 70 ms, a region that missed 200 values of 8 KB a second served under a quarter of them for 4 to 9 s, and refused some for up to 14 s.

**Cause.** `RateController` kept the former minimum round trip for 4 to 8 s, and took the excess for a queue. It lowered the rate in every interval, down to the minimum, although that never shortened the round trip.
The slow increase then took about 4 s more. A burst of loss ended the same way, and so did a delay on a log that sent almost nothing.

**Fix.**

- Once the rate is below what arrives, a queue must drain. The rate is held while the round trip stays within 25 ms. After two such intervals that round trip is the new base, and the former rate returns. The backlog of that experiment stays below the 450 ms at which misses are refused.
- If congestion ends with the rate under 64% of what the path carried before, the former rate returns at once. On a link that has become narrower, that floods it once more.
- A log that sends under half of the minimum rate is not lowered.
- The first interval with loss at most halves the rate. In one of 540 simulated seeds, the rate of an idle log fell to its minimum at the start of a burst, probably because a grant overtook its segments (`RateControllerTest`).
- A rate of which the log uses under half doubles in each interval, from the third without congestion. From the first, a log beside a TCP flow had a p99 delay of 935 ms.

**Tests.** In `LogTransportTest`: `longerPathGetsItsRateBackAfterOneLimitingDecrease`, `idleLogKeepsItsRateOnALongerPath` and `rateReturnsRightAfterABurstOfLoss`. `LoadRecoveryTest` permits no refusal at all for a longer round trip.
Both cases of `LogRateTest` now keep their log busy, with the same assertions: one required that an idle log be lowered, which is this bug, and the other would have passed whatever the controller did.

**Cost.** The log yields less to a TCP flow that fills the queue of a link of 3 Mbit/s: it takes 1.5 Mbit/s, where it took 0.6 (simulated). A narrow link is flooded for one more interval.

**What remains.** While over 20% of the segments are lost, the rate still falls to its minimum, because that loss looks like a policer's. A value that takes over 450 ms at the granted rate makes its region refuse other misses of the shard, which would wait behind it.

**On real processes.** On 5 cores of a busy 32-core machine, 0.10.0 refused reads beyond 10 s in two of three steps. Now every read of all three is served (one run each).

## Independent test

A model that wrote none of the fix checked the changed `LogRateTest`. Its assertions are the same, and its new reads are needed because an idle log ignores its round trip. `longStepsOfTheOwnerKeepTheRate` still fails if the owner's own delay is not subtracted. No route change was tried on real processes.
