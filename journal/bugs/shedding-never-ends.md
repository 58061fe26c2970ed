# An edge's refusals kept it refusing

**Found by** a model that tested the fill path and wrote none of it.

**Symptom.** A client read 150 uncached keys twice a second. After the link from the owner had been narrow for 6 s, the edge refused two thirds of them, until the client paused.

**Cause.** While `FetchWindow` sheds, it admits 32 fetches and 1.5 times the mean that is outstanding, and that mean includes the time between bursts. The rest of each burst was refused, and each refusal renewed the shedding.
`BacklogLimit` had the same loop: it stayed on while it refused, and learned its limit from what it had admitted.

**Fix.** Only a period of 100 ms in which most answers are late renews the shedding. `BacklogLimit` ends when its queue is empty, and no longer knows of its refusals.

| Other option (rejected by reading) | Why not |
| --- | --- |
| Any overdue fetch renews it | One lost datagram a second would sustain it. |
| It ends when the queue is empty | One long iteration of a flooded loop sheds the whole queue, which would then grow to 700 ms again. |
| No state: refuse while the oldest waiter is late | Every read of an overload would wait 700 ms, and the reads that queued during a holder's pause would be refused although they can be served. |

`ReadAdmission` also ends with an iteration that refuses nothing, and stays. Its limit follows the measured duration of an iteration, so it grows while the loop has time.

**Tests.** `LoadRecoveryTest` with bursts and a narrow link: 6 of 10 seeds failed before, and none does now. `BacklogLimitTest.burstsThatTheThreadDrainsDoNotSustainTheLimit`.

**Cost.** An overload of the control thread whose queue runs empty once can queue for 500 ms again before its limit returns.

**On real processes.** On 5 cores of a busy 32-core machine, 0.10.0 kept refusing after its first fault. Two runs of four faults each now serve every read from 10 s after the heal.
