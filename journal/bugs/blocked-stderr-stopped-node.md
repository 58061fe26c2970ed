# A full stderr pipe stopped a node

**Found by** replaying reports from other caches' trackers.

**How it showed.** Nothing read an edge's standard error, as when a log collector stalls. The next warning blocked an event loop, and reads of cached keys timed out.

**Cause.** slf4j-simple writes on the calling thread, under a lock. So do `java.util.logging`, uncaught exceptions and the JVM's own log. The access and fill logs had a thread, but closing one waited for that thread without a limit, so SIGTERM hung.

**Options.**
- An asynchronous appender of a logging library covers SLF4J only.
- `O_NONBLOCK` on descriptor 2 covers the JVM too, but the flag is shared with the parent process and the terminal. Reopening `/proc/self/fd/2` avoids that, but not for journald's socket.
- A pipe inside the process, drained by a Java thread, loses the report of a crash.

**Fix.** A node replaces `System.err` with a queue (`QueuedOutput`), and the launcher adds `-Xlog:async`. The queue drops its oldest lines, so the reason for an exit survives a stall that ends in time. Every exit waits up to 2 s for it, and up to 3 s for an access or fill log.

**What failed.** With only that, the edge served but never exited: `Runtime.halt` waits in `VM_Exit` for the JVM's blocked log thread. The watchdog's exit would have hung likewise. After a timed-out flush, the node now calls `_exit`.

**Tests.** `BlockedOutputIT`, `QueuedOutputTest`.

**Cost.** SIGKILL loses the lines still queued. A thread dump and the JVM's report of a crash or an exhausted heap are still written directly, and wait for the reader. About 230 lines added and 6 removed, without tests.

## Independent test

The tester is a model that wrote none of the change, and used real processes.

The reproduction with an unread pipe passes on real processes. Reading the queue and the exits found no defect.
