# A witness forgot the position that proved a loss

**Found by** a model that attacked the [stored positions](rollback-without-a-witness.md) and wrote none of that code.

**How it showed.** A shard on an old directory took as many writes as it had lost, and kept serving, although two running origins had stored the lost position.

**Cause.** Any report with as many writes replaced the position. It was sent to the shard only once, and not at all after a relayed report.

**Fix.** A position of another epoch is replaced only once the shard's chain covers it. Until then, each report is answered with it.

**Test.** `LateWitnessTest`, whose shard must still be refused after a write and a restart.

**Cost.** Another shard records the writes of a new epoch one report later.
