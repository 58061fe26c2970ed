# Reads of large changing values time out on a long path

**Found by** a model that tested the read path. Another traced it.

**Symptom.** Without a fault, snapshots of a 200 KB value that is rewritten several times a second get 503 `timeout` in a distant region. Values that do not change are served:
on real processes, all 360 first reads took 0.63 to 0.73 s at a round trip of 600 ms.

**Cause.** A replaced version may be served only within 900 ms of its last stamp, and a stream's provable age is already one round trip.

- The value exceeds the push budget of 128 KiB, so each version is requested.
- Two losses in one parity group cost a second round trip. At 1% loss, that hits 7% of such values.
- A snapshot's request returns every version since its tick. At 50 writes a second, that exceeds the log's initial rate of 8 MiB/s.

Small values are affected less. At 600 ms on real processes, with 450 writes a second on 300 keys, a third of them never pushed, 5% of the reads timed out. Nearly all were snapshots.

**Attempts.** Share of simulated snapshots that timed out, in one run of 15 s each:

| Round trip; loss; writes a second | Today | 16 times the push budget | Parity for every 2 segments |
| --- | --- | --- | --- |
| 300 ms; 0; 50 | 51% | 0 | 0 |
| 300 ms; 1%; 10 | 51% | 32% | 29% |
| 600 ms; 0; 50 | 60% | 0.2% | 65% |
| 600 ms; 1%; 1 | 21% | 0 | 28% |
| 600 ms; 1%; 10 | 63% | 29% | 36% |

Neither ends the timeouts on a lossy path, and both add traffic between regions for every workload, so neither was kept.
Plain reads timed out only with loss, from a round trip of 400 ms, and about a quarter of them at worst.

**The cause above was partly wrong.** With 16 times the budget, 10% of the snapshots still timed out at 300 ms, although each makes about four attempts. That needs half of all values to be retransmitted, not 7%.
`LogReceiver` used a parity segment only at the moment of its arrival. The simulated path reorders a burst, so the parity was rarely the last of its group, and was discarded.

**Fix.** Snapshots served of 200, simulated, one run each. Each column adds one change to the one before it:

| Round trip; loss; writes a second | The push budget follows the bytes read | The receiver keeps early parity | A snapshot's request gets the large versions of its tick and the newest, not all between |
| --- | --- | --- | --- |
| 300 ms; 0; 50 | 173 | 173 | 200 |
| 300 ms; 1%; 10 | 180 | 200 | 200 |
| 300 ms; 1%; 50 | 158 | 200 | 200 |
| 600 ms; 0; 50 | 151 | 151 | 199 |
| 600 ms; 1%; 10 | 100 | 200 | 200 |
| 600 ms; 1%; 50 | 34 | 120 | 194 |

**Cost.** A region that reads a large value is pushed up to 16 times the bytes that it reads, and at most 24 MiB a second for a shard. Other workloads send nothing more. About 60 lines were added.
The last row still loses 3%, and nothing was measured on real processes.

**Tests.** `LargeValueReadTest` no longer expects a failure, and has the rows with 50 writes a second at 300 ms. `LogTransportTest` has a parity that overtakes its group.
