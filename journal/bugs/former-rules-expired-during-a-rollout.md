# A partial batch could not be completed during a slow placement rollout

**Found by** a model that tested storage and wrote none of it.

**How it showed.** All leaders had had a new rule for 140 s, and one follower lacked it. A batch there got 504 `partial_batch`, and each identical repeat at another origin got 422.

**Cause.** A leader dropped the former rules 130 s after its own change, although that follower still split batches by them.

**Fix.** The 130 s begin once no origin's last handshake names other rules.

**Test.** `FormerOwnerCheckTest`.

**Cost.** Until then, a write of a moved key with an idempotency key asks the former shard. An origin that stopped with the former rules counts until it returns or the leader restarts.

An origin that was down throughout, and starts with the former rules after those 130 s, is not covered.
