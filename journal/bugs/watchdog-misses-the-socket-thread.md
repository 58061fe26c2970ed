# An edge's watchdog missed its blocked mesh thread

**Found by** a model that tested the operator's tools and wrote none of them.

**Symptom.** With that thread blocked on a full log pipe, reads got 503, `/healthz` passed, and the process never exited.

**Cause.** An edge has two mesh threads, and only the one for reads was probed. The watchdog also logged before it halted, so a blocked log blocked it too.

**Fix.** Each thread has a watchdog. It logs on another thread, and waits at most 500 ms for that before it halts.

**Test.** `WorkerThreadTest.blockedSocketThreadIsAmongTheWatchedThreads` and `WatchdogTest.endsTheProcessWhileTheLogIsBlocked`.

**Cost.** None.

**A thread that a debugger stops.** The same check with `ptrace` passed only some of the time. If the thread is stopped in a system call, the process exits with 70. If it is stopped in compiled Java code, it never reaches the JVM's next safepoint, as `-XX:+SafepointTimeout` logs.
That stops every Java thread, the watchdog too, so `/healthz` gets no answer and nothing is served. Each outcome showed in 2 of 2 forced runs. Only a supervisor outside the process can end it, as after `SIGSTOP`.
