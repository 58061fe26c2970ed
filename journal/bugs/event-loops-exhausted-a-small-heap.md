# Many event loops exhausted a small heap

**Found by** `SmallHeapIT.survivesStalledClientsAndServesAfterwards`, which failed once on a busy host of 32 cores.

**How it showed.** An edge of 64 MiB ended with `OutOfMemoryError` while 300 stalled clients sent requests. That did not repeat at 64 MiB. With 48 MiB, 32 processors, pipelined reads of a 1 MiB value and a paused origin, it ended in 7 of 7 runs. One of those ran 0.11.0, and one the build that had failed.

**Cause.** A process had one event loop for each processor, whatever its heap. Heap dumps showed only 20 to 25 MiB of live objects. About 3 MiB were the loops' fixed buffers, which are in no share. Four arrays took 2 MiB each: the value, the mesh's receive buffer and two JAR directories. ZGC kept further pages for each survivor age, and failed the stalled allocations of the loops.

**Fix.** The default of `http.threads` is at most one for each 16 MiB of heap. The same case then survived 4 of 4 runs, and 6 of 6 with 4 or 8 processors before the fix.

**What failed.** With 32 loops, neither a tenuring threshold of 1 nor small TLABs prevented the exit.

**Test.** `SmallHeapIT.heapLimitsTheDefaultNumberOfEventLoops`, which counted 32 threads without the fix. It does not force the exit, which depends on the collector's timing.

**Cost.** The minimum heap of 512 MiB gets 32 loops at most, unless `http.threads` is set.
