# A single copy never recovered from a brief disk error

**Found by** a model that tested origins and wrote none of their code.

**Symptom.** After 1 s of EIO or EDQUOT, or a burst of connections that took every file descriptor, writes got 503 until a restart. After a failed sync, so did reads.

**Cause.** RocksDB resumes by itself only after ENOSPC. The default of `http.max_connections` ignored the limit on open files.

**Fix.** Once the disk syncs a test file of the write-ahead log's size and RocksDB still fails, the origin ends its epoch, reopens the store and begins another. That is the path of a
restart, with its checks. Until then the store stays open, so reads continue under an exhausted quota. The default connection limit leaves half of the descriptors, up to 8,192.

**Tests.** `ResourceLimitsIT.ticksAdvanceDuringADiskErrorAndWritesResumeAfterIt`, `HttpOptionsTest`.

**Cost.** The origin serves nothing while it reopens the store.
