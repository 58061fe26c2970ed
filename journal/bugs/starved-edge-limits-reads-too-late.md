# A starved edge began its limit too late

**Found by** a model that tested a change of the limiter and wrote none of it.

**Symptom.** Four edges on one core got 12,000 reads a second. Of 60,000 reads, 20,000 to 43,000 were unanswered after 10 s.

**Cause.** The limit began at a backlog of 4,096 keys, and often at twice that. These edges finished about 500 reads a second, so the backlog took 15 s, and held up the refusals
behind it on pipelined connections. Version 0.3.0 left none unanswered, probably because the limit from the script's warm-up [never ended](read-limit-outlasts-an-idle-time.md).

**Fix.** After 0.5 s of lateness, a growing backlog of 1,024 keys starts the limit if the edge's own threads are late and it would time out at their recent rate. In traces the backlog then peaked at about 2,000 keys.

**Test.** `ReadQueueTest.starvedEdgeIsLimitedBeforeItsBacklogIsAFlood`. `stallUnderASteadyDelayIsNoStarvation` guards against a false start.

**What remains.** Refusing alone takes nearly all the CPU time of these edges, so the first 10 s still leave tens of thousands unanswered. From 25 s into the load, two steps left 1,236 and 0, against 4,338 and 0 before.
A task quantum of 100 ms instead of 1 ms for the HTTP threads made no clear difference, and was dropped.

**Cost.** On a host that is short of CPU time, a paused owner can start the limit at 1,024 waiting keys instead of 4,096.

**Later.** The limiter and `ReadQueueTest` were [replaced](../read-admission.md#one-rule-from-the-loops-own-time).
