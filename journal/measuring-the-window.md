# Measuring the window from outside

The headline figure must not depend on what a node says about itself. [Benchmarking](../docs/contributing/benchmarking.md) describes the method.
Above 200 edges it does, under checks from outside: [benchmark-at-scale.md](benchmark-at-scale.md) has that and later changes.

| Question | Choice | Why not the alternative |
| --- | --- | --- |
| When did an edge drop a value? | Poll it over HTTP | A trace of the mesh thread omits the read path |
| Which instant of the poll counts? | When the first fresh poll was sent | Its answer includes the fill's round trip, which is reported separately as the time to visible |
| A probe that some edge never confirms? | Infinite | Dropping it would improve the figure of a broken fleet |
| Who is connected? | The fault schedule | An edge could excuse itself by refusing |
| What is checked at 250,000 writes/s? | Every operation on one key in N | Sampling operations would separate reads from their writes |

## Mistakes

- **Shared threads.** Three threads for writes, reads and polls fell seconds behind at 30,000 writes and reads a second.
  Each kind now has its own: one per 15,000 writes/s, 5,000 reads/s or 12 polled edges, meant to keep a thread under a
  third of a core. The report shows the generator's own lag.
- **Cold workers.** On small machines, the workers' TLS handshakes and compiler took the CPU of the edges that they
  measured. Fleet runs read in cleartext, and workers on one or two cores run without the optimizing compiler.
- **A slow heal passed the guards.** On a fleet the network is healed from outside, and a region counts as disconnected
  until 10 s after the end of `--partition`. A heal that came early and took 16.3 s was therefore reported with no violation.
  The measured heal time is now a guard of its own.
- **Checks that could not fail.** A 503 write was recorded as indeterminate, so its effect would have been accepted. A run without
  fill logs passed with no case of one refetch. A leader loss dropped all guards but two. Now a rejected write is recorded as such and read
  back, each promise needs a case, and a failover exempts only its own shards for its first second, by the schedule and not by how long it took.

## Which reads are recent

The read targets distinguish keys that the region read in the last minute, and a fleet's worker sees only its own edge.

| Option | Result |
| --- | --- |
| Ask the edge, through `Cache-Status` | Rejected: the product would choose which of its reads are judged |
| Classify the history afterwards | Rejected: it has one key in N, so it holds no whole snapshot, and the hottest key decides the figure if it is sampled |
| **Every worker generates its region's whole schedule from the seed** | Exact, with no messages. Other edges' reads are skipped ahead of their time, so they cause no wake-up. Its CPU cost in a large region is not measured |

## The generator's cost

One edge with TLS, 1,300 reads/s, no writes or probes, the JVM options of a 2-core fleet machine, on an idle 32-core virtual machine. Three alternating runs of 12 s:

| Generator | Its cores | Read p50; p99, ms |
| --- | --- | --- |
| Reads sent each 1 ms | 0.21, 0.20, 0.22 | 0.9; 3.7 |
| The region's schedule, sent each 2 ms, as on a fleet | 0.17, 0.17, 0.17 | 1.5; 4.4 to 4.5 |

The two changes were not measured apart. The edge's own CPU also fell, from 0.55 to 0.63 cores to 0.42 to 0.52, since its requests arrive in larger
groups. Compare fleet figures only at the same `--read-interval`.

## Open

- The guard on served reads counts the workload's reads. The checker's share also includes the probes' polls, and has been
  lower in the same run ([baseline.md](baseline.md)). The difference is not explained.
- A refusal counts as stale, so a paused owner shows as a window of 2 s although no old value was served.
- The clock error's strict bound is half a round trip, up to 112 ms. The figures rely on symmetric delay, which leaves 2 to 6 ms.
