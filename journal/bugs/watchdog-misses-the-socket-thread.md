# An edge's watchdog missed its blocked mesh thread

**Found by** a model that tested the operator's tools and wrote none of them.

**Symptom.** With that thread blocked on a full log pipe, reads got 503, `/healthz` passed, and the process never exited.

**Cause.** An edge has two mesh threads, and only the one for reads was probed. The watchdog also logged before it halted, so a blocked log blocked it too.

**Fix.** Each thread has a watchdog. It logs on another thread, and waits at most 500 ms for that before it halts.

**Test.** `WorkerThreadTest.blockedSocketThreadIsAmongTheWatchedThreads` and `WatchdogTest.endsTheProcessWhileTheLogIsBlocked`.

**Cost.** None.
