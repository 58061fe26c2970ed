# Forwarding dropped the path prefix of `shards[].url`

**Found by** a model that read the code.

**Symptom.** With origins behind one proxy, under `/shard-0` and `/shard-1`, a batch's other parts went to the proxy's root. So did a write of the Java client after a 307.

**Cause.** Both reduced a node's URL to its scheme and authority, although an origin's `Location` has the prefix.

**Fix.** A node's URL keeps whatever precedes the request's target.

**Test.** `PathPrefixTest`.

**Cost.** None.
