# A storm shared the queue of other writes

**How it showed.** By reading `WriteQueue`, after a storm of 470,000 keys had waited in it for seconds. Two cases of `SequencerTest` then failed.

**Cause.** Batches and single-key writes had one limit of 64 MiB, so a storm that filled it refused single writes with `overloaded`.
A PostgreSQL source's writes stood in the queue of the batches, behind up to 4.8 s of them. While one stood there, batches also passed a backlogged store.

**Fix.** Each of the four kinds of write has its own queue, limit and share of a commit.

**Not reproduced on real processes.** We expected the source's delay to lapse the leases. In two storms of 470,000 keys on a single copy that followed 50 updates a second, 0.9.0 refused no read, and neither did the fix.
No run of 0.9.0 lost a single write either.
