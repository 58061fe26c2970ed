# A pipelined flood waited without an answer

**Found by** the project's benchmarks and a fault audit. A model reproduced it with an open-loop client against one loop on one core.

**Symptom.** Beyond an edge's capacity, the answers to pipelined reads came later without a bound: after 2 to 10 s in runs of 12 s.

**Causes.**

- `ReadAdmission` saw only the duration of an iteration. That read at most 8 to 64 KiB of each socket, so the queue stayed in the kernel and the client.
- Hits were never refused, and refusals counted against the 1,024 pipelined requests. A connection could so drain only 1,024 requests for each latency of a miss.
- With 512 connections the iterations grew fourfold each (159, 854, 3,531 ms), and the limit needed four of them.

**Fix.** `SocketBacklog` marks the end of a socket's unread bytes (`FIONREAD`), and times their reading. When two connections of a loop are overdue, or an iteration outgrows a long one, a flood begins.
Such connections are read empty. Each gets a share of 20 ms of work, and its further requests get a prepared 503 without reaching the handler. Consecutive refusals are one counter in the queue.
A flood ends when the loop is under half busy or refuses nothing, so refusals alone do not sustain it.

One edge with one loop had one core of a busy 32-core machine, without TLS. Its two origins were 100 ms away, and every miss was a new key. Times are from the schedule, after the first 3 s.

| Offered a second; connections; hits | 0.10.0: thousands served a second; p99, s | Now: the same; p99 of the refusals, ms |
| --- | --- | --- |
| 400,000; 64; 95%, which is about the capacity | 358, 276, 286; 1.6, 2.2, 3.1 | 364, 387, 366; 227, 357, 187 |
| 1.2 million; 64; 95% | 289, 305, 356; 7.0, 6.7, 6.3 | 421, 349, 334; 203, 214, 214 |
| 500,000; 64; 70% | 169, 174, 185; 5.6, 5.4, 5.1 | 166, 153, 146; 220, 249, 216 |
| 400,000; 512; 70% | 109, 97, 70; 6.1, 8.0, 7.5 | 141, 155, 126; 342, 356, 293 |
| 2.4 million; 64; 100% | 387, 311, 276; 7.0, 7.5, 7.4 | 240, 365, 498; 37, 38, 41 |

The runs of 6 to 9 s alternated while a full test suite used the machine, except that the new figures for 512 connections were taken afterwards in one cluster. A refusal waits for the misses before it, which take the round trip.
In a flood's first 3 s, the slowest answer took 0.5 to 1.7 s. The client was a small C program, which is not in the repository; `candor-bench/misses/measure.py overload` sends a lighter flood of misses.

**What failed.**

| Attempt | Result |
| --- | --- |
| Only the wait of the marked bytes | The socket shows at most its receive buffer. With 4 or 8 connections that was under 500 ms of requests, and answers still took 6 to 8 s. Consecutive marks behind 32 KiB now add up. |
| A mark only after a read that filled its buffer | A paused connection makes no read. |
| Only the sockets' wait | Long iterations read the sockets empty, so 512 connections waited 3 to 7 s. |
| A smallest share of 4 requests, not 16 | With 512 connections, 68,000 to 89,000 were served a second, which is about half, for a refusal p99 of 210 to 242 ms |
| Reading every socket empty, so that an iteration shows the queue (rejected by reading) | A client with a bounded window refills its socket while it is read, and light clients would wait for every backlog. |

**Tests.** `PipelinedFloodTest`, which fails without the check of the sockets; `SocketBacklogTest`; `ReadAdmissionTest`. Its first case now waits 250 ms for the end of the flood, where one iteration without a refusal had ended it.

**Cost.** A flooding connection's hits can be refused. A bulk reader with several connections and no bound on its outstanding requests now gets refusals, where TCP had slowed it down. Shed requests are counted, but not in the access log.
At 70% hits, 79% to 98% of the former rate is served. A flood of only hits does not keep 90% of the peak either: on a quieter machine, 2.4 million a second left 380,000 to 510,000 of 560,000 to 900,000, because a refusal is still parsed and sent.

**What no fix can reach.** A bulk reader that writes a million requests to one connection and needs every answer sends the same bytes as a flood on one connection. A loop's only overdue connection is therefore slowed down, and never refused
(`ReadAdmissionTest.connectionShedsOnlyBesideAnotherOverdueOne`). A flood that exceeds even the rate of refusals still queues in its client.

**Open.** A pipeline that Netty's decoder has taken, as with `HEAD` or page misses, is not shed: `PipelinedFloodTest.requestsThatNeedAnExchangeAreRefusedToo` is expected to fail. The check of the sockets needs Linux.
When the clients and a whole region share too few cores, answers still take seconds: see [read capacity](../read-capacity.md#beyond-the-capacity).
