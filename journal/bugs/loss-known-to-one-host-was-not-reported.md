# Old volumes of unequal age elected no leader, and refused `accept-loss`

**Found by** a model that tested storage and wrote none of it.

**How it showed.** Three replicas started on old volumes, and only the host of the newest had not rebooted. All stayed `catching_up` without a `problem`, and `accept-loss` got 409.

**Cause.** That replica remembered an entry that no log held, and so did not vote for itself. The others voted for no shorter log. A loss was reported only if a majority remembered it.

**Fix.** It is also reported if each holder of the longest log remembers a later entry, and no majority is current.

**Test.** `RecoveryGateTest.lossIsReportedIfOnlyTheHostOfTheLongestLogRemembersIt`; `longestLogWithoutItsEndIsNoLossBesideACurrentMajority` guards the other side.

**Cost.** None.
