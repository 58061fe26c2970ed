# Joining a region

In the first churn run on 312 edges, a joining edge served 3.2 s after it listened (worst 8.4 s, target 2 s), and
other edges refused 234 reads. Thirteen edges restarted together in one cold JVM, because edges that shared a process
could only fail together. The supervisor can now end one of them: `bench churn` does that, and `--processes` restarts JVMs.

Real figures are from one shared 32-core machine. To save memory, a patched launcher ran all 64 origins in one JVM.
These runs have 100 probes and most miss the write latency guard, so they compare options and are not published figures.

```sh
CANDOR_JAVA_OPTS=-XX:ActiveProcessorCount=2 candor cluster up --shards 64 --regions 2 --edges-per-region 25 \
  --edges-per-process 12 --secure --round-trip 100ms --fill-logs
candor bench churn --processes --keys 300000 --writes 30000 --write-interval 10ms --reads 600 --probes 100 --duration 30s
```

## Where the time goes

One edge alone in a cold JVM was never the problem. Four restarts on an idle stream, in ms after it listened:

| | before, load average 156 to 181 | after, load average 36 to 49 |
| --- | --- | --- |
| joined, with all 64 leases | 231, 280, 194, 329 | 179, 186, 162, 189 |
| 64 keys served | 1,124, 709, 372, 640 | 372, 269, 274, 279 |

The loads differ, so the columns do not show a gain. The floor is one maintenance interval of 100 ms before the first graft,
plus one round trip to the origin for a miss. The seconds came from duties: a cold JVM became owner, relay and gateway at once.

## Options

| Change | Its own gain |
| --- | --- |
| **1. Eligibility.** A member gets duties only after it has held every lease for 1 s without a stall | Simulated (`JoinTest`): a joiner that stalls made its neighbor refuse reads, and now does not |
| **2. Ping an owner that refuses connections after 50 ms**, not after up to 300 ms | Simulated miss p99.9 at a 200 ms round trip: 1,194, 1,126, 1,108 ms to 789, 807, 779 ms |
| **3. Spare and joining owners connect to the origin in advance** | Then to 450, 463, 457 ms. An origin holds 4 fill connections per region instead of 2 |
| **4. A group of mostly joining edges waits 1 to 1.5 s before it picks gateways** | Not measured alone. A restarted JVM with the seeds took 17 gateway positions before, and 3 after, under different loads |

Rows 2 and 3 are `ChurnTest` with `-Dcandor.churn.shards=64 -Dcandor.churn.seeds=3`. The slowest miss stays near 1,050 ms,
which matches a lost query that is repeated after 800 ms.

We expected option 1 to be enough. With options 1 to 3 on a saturated machine (load average 42 to 79), the worst join still took
17.0, 4.6 and 6.1 s, against 11.1, 8.4 and 5.0 s before; connected edges refused 288, 203 and 46 reads, against 296, 535 and 117.
A trace showed a further cause. The three seeds restarted in one JVM and joined each other before they found their region.
In views of one to four edges, six of twelve became gateways of both stripes. Option 4 addresses that.

All four together, alternating with the old build at a load average of 24 to 31. The new build also has the changes of
[stream-cost.md](stream-cost.md) and [one-refetch.md](one-refetch.md). It was not run on the saturated machine.

| Process churn | before | after |
| --- | --- | --- |
| listening to serving, median, ms | 2,597, 2,107, 1,975 | 1,007, 1,111, 892, 1,133 |
| the same, worst, ms | 2,900, 3,340, 2,628 | 1,108, 1,349, 1,283, 1,287 |
| connected reads refused, of about 12,500 | 21, 27, 12 | 0, 0, 0, 0 |
| miss p99, ms | 589, 867, 711 | 266, 249, 221, 260 |

With single edges restarted inside running JVMs, one run had a median of 310 ms, a worst case of 989 ms and no refusal.

Rejected without a measurement: letting a restarted edge inherit the eligibility of its previous run. It would save two changes
of the view, but children and readers would return to an edge that has no stream yet.

## A mass start

A cluster of 300 edges took 138 s to start. With 100 edges on four mesh threads, 56 served their region alone, and so
subscribed to all 64 origins: an edge gave up on its seeds after 0.7 s, although they were only busy. That timeout now applies only
if every seed refuses connections; otherwise it is 6 s. `cluster up` also starts the first process with seeds before the other edges.

| 100 edges in one region, 25 to a process | before | after |
| --- | --- | --- |
| 1 thread each, starved machine: sessions at one origin | 45, 74, 58 | 25, 26, 7 |
| the same, time to ready, s | over 70, over 70, 26 | over 70, 26, 18 |
| 2 threads each: sessions at one origin | 13, 6, 15 | 16, 17, 16 |
| the same, time to ready, s | 10, 9, 7 | 19, 11, 12 |

The last row was a regression: `cluster up` waited for eligibility. Its first start now skips that, which was not timed again with 2 threads.
In two starved runs, 23 and 16 edges still served alone, so the collapse is reduced and not removed.

Not tried: a longer interval for the file reloader, which costs an idle origin 0.1% of a core.
