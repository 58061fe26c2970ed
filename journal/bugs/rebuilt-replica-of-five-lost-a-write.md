# A rebuilt replica of five lost an acknowledged write

**Found by** a model that tested quorums and wrote none of the code.

**How it showed.** A follower synced an entry, lost its disk, and recovered while cut from the leader. The leader later counted its copy and acknowledged the write. The follower helped elect a leader without it.

**Cause.** Three current followers were enough for its bounds, though only the leader knew of the entry. Their reports also replaced a higher remembered bound.

**Fix.** The three must include the leader of their highest term, and no report lowers the bound below a synced entry ([the invariant](../replica-recovery.md#the-invariant)).

**Test.** `RecoveryGateTest.groupOfFiveNeedsTheLeaderThatMayCountAForgottenEntry`.

**Cost.** A rebooted replica of five that cannot reach the leader waits until it can.
