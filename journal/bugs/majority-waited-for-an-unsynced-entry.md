# A majority waited for an entry that no disk held

**Found by** two models that tested origins and operators' tools and wrote none of the code.

**How it showed.** With one replica of three down, a kill of the leader during a write, or a brief full disk on both others, left them without a leader until the third returned.

**Cause.** A replica remembered its last cached entry as its bound.

**Fix.** It remembers its last synced entry, a leader before it acknowledges a commit. A truncation lowers it.

**Test.** `RatisGuardTest.majorityElectsALeaderAfterBothOfItsDisksRefusedAnEntry`, `RecoveryGateTest.truncatedEntryIsNotRequiredAfterARestart`.

**Cost.** None.
