# A failed allocation could publish half a commit, or end the flushes

**Found by** a model that read the store and wrote none of it. It was not seen on real processes.

**How it showed.** In unit tests, an append that failed after its first entries left them in the index, and the next commit made them visible. A flush that failed with anything but an I/O error ended the flush thread, which alone frees old buffers.

**Cause.** The buffer allocates outside the heap as it links entries. Such an allocation can throw `OutOfMemoryError` without ending the process.

**Fix.** After a failed append, the buffer takes no commit and is never flushed, but still serves reads. A single copy then reopens its store and replays its log, and a replica restarts. Any failure of a flush refuses writes, and is retried.
Allocating before linking would not have sufficed: the log already has the commit, so later ones must not be built without it.

**Tests.** `SingleCopyCrashTest.commitThatFailsInTheBufferNeverBecomesVisibleInPart` and `flushThreadOutlivesAnUnexpectedException`. Both use another exception in place of a failed allocation.

**Cost.** None.
