# An HTTP/2 flood filled an edge's heap

**Symptom.** 150 connections with 128 streams each read absent keys. After about 15 s the edge's 2 GiB heap was full, its reads timed out, and it ended with an `OutOfMemoryError`. A histogram had 396,000 streams, where at most 19,200 were open.

**Cause.** Netty frees a closed stream in a task. An event loop ran tasks for 1 ms after each pass over its sockets, and a pass took hundreds of milliseconds. Timers and the control thread's answers waited in the same queue.

**Options.** A longer fixed quantum lets tasks delay deltas. Skipping the poll while tasks wait would break `PollClock`, which needs a poll between two runs of its timer.

**Fix.** `FairEventLoop` gives tasks that were left over as much time as the next pass takes. The same flood then had no refusal, and 672 MB of heap in use, with the cache.

**Test.** `FairEventLoopTest`.

**Cost.** Two clock reads in an iteration that starts with queued tasks. 50 lines added and 10 removed.
