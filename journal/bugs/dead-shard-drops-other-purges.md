# A dead shard made an edge drop the purges of others

Found by a model that tested pages and wrote none of the code.

**Symptom.** After 4,096 POSTs that invalidated one tag of a dead shard, a POST on a running shard took effect and lost its purge.

**Cause.** One limit covered all shards, and repeats of a key each took a place. A purge was also dropped after 30 minutes.

**Fix.** Each shard has its own window. Purges beyond it wait, one for each key, and none is dropped. At 16 MiB of them, unsafe requests are refused unforwarded.

**Test.** `PurgeClientTest`.

**Cost.** That refusal covers every shard, because a response's tags are unknown before the request is forwarded.
