# A read-only file system stops a single copy's ticks (open)

**Found by** a model that fixed the [full disk](full-disk-stopped-reads.md).

**How it shows.** The shard's leases stay alive, but its ticks stop. In a cluster of several shards, an edge that starts or catches up with another shard then refuses this one.

**Cause.** A tick is sealed only once the disk proves to a restart that it was used, and here even a rename fails.

**Why it is open.** These designs were rejected by argument. A ceiling in tmpfs is lost in the reboot that usually ends the fault. Without a ceiling, a restart whose wall clock is behind the ticks can write below an edge's floor, which shows an effect without its cause.
A reserve of hours would make every restart jump by as much, and still end. A replicated shard hands over instead.

**Test.** `SequencerTest.ticksAdvanceOnAReadOnlyFileSystem`, which is expected to fail.
