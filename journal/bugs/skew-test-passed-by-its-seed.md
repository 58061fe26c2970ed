# A test of unmeasured skew passed only by its seed

Found by a full test run, after changes that moved the simulator's schedule.

**Symptom.** `CommitOrderTest.unmeasuredSkewKeepsDeclaredDependencies` required that no snapshot is refused after an unmeasured clock step of 20 ms. It got 20 refusals with `clock_skew`.

**Cause.** The test was wrong. Declared dependencies can prove such a skew to an edge, which then must refuse. Runs with refusals, of 16 seeds (simulated):

| Step | 0.10.0 | Now | Now, without dependencies |
| --- | --- | --- | --- |
| 5 ms | 0 | 0 | not run |
| 10 ms | 0 | 4 | not run |
| 20 ms | 1 | 4 | 0 |

So edges now prove a real skew more often. That is a cost of the [margin of 2 ms](small-clock-error-inverts-commit-order.md): a skipped boundary lengthens the search, and counts as a round if a dependency contradicts the clocks. With the skipping turned off, 1 of those 32 runs had refusals, as in 0.10.0.

**Fix.** The case of 20 ms is split. Without dependencies, `unprovableSkewRefusesNoSnapshot` allows no refusal, with the former seed and two others that had refusals. With them, it joins the cases of partly detected skew. The case of 5 ms is unchanged.

A model that wrote none of this found the split less strict, since it no longer demands zero refusals beside dependencies. That demand therefore stays, with its seed, as the expected failure `unmeasuredSkewBesideDependenciesRefusesNoSnapshot`. Counting fewer rounds would trade those refusals for inverted snapshots.

**Independent test.** A model that wrote none of the change read it. Every check of wrong answers remains. The check of availability is weaker: at 20 ms with dependencies, it now limits the served count instead of allowing no refusal. The manual permits `clock_skew` there, but the rise of refusals since 0.10.0 is still unexplained.

**Later.** Another change of the schedule made seed 9 pass, while 5 of the seeds 1 to 32 had refusals. The expected failure now demands no refusal for all 32, which includes its former case. No second model has read that.
