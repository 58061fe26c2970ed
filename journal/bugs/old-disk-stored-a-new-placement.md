# The current directory is refused after an old one stored new placement rules (open)

**Found by** a model that tested storage and wrote none of it.

**How it shows.** A copy from before a placement change starts with the current rules, and an edge follows it. Nobody writes. Back on its current directory, the shard is `rolled_back` until `accept-loss` or a restart of that edge.

**Cause.** The update [counts as a write](placement-update-hid-a-lost-write.md). A witness's position has only an epoch and a count, so it is the same as after one acknowledged write on the copy, which must be refused.

**Why it stays.** No rule on today's positions can tell the two apart. A second count in each position would change the wire format; that was not built. Nothing is lost.

**Test.** `OriginNodeTest.currentDiskServesAfterAnOldOneThatStoredANewPlacement`, which is expected to fail.
