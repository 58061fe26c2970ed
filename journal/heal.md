# Healing a long partition on busy machines

The first heal at full size broke the convergence promise: up to 16 s, and 25 to 80 MB per edge for a gap
of at most 11 MB. The simulator had shown 1.4 s, because its edges had CPU to spare. With a cost per byte
(`simulate overlay --scenario heal --byte-ns N`) it collapses too.

| Cause | Change |
| --- | --- |
| A relay evicted the gap at once, so a child that could not take it yet caused a new fetch from the origin | It is kept for 12 s |
| Every upstream pushed its own copy | It is sent only on request, and requested from one upstream |
| All origins sent at once, and overflowed the gateway's socket | 12 shards at a time |
| It was resent while it waited in the receiver's socket | Longer transit times |
| The reorder buffer held 2.5 s, and each buffered delta was compared with all others | Over 20 s in merged form, and no scan |

These were made together, so their own gains are unknown. One run each; the time is that of the last edge,
and the bytes are repair traffic at the busiest.

| Run | Before | After |
| --- | --- | --- |
| Simulated, 64 shards, 11 MB gap, 150 ns/B | 5.7 s, 26 MB | 3.3 s, 13 MB |
| The same at 250 ns/B, where the live stream takes half of a gateway's CPU | not healed after 20 s, 39 MB | 10.3 s, 16 MB |
| Real processes, 16 shards, 2 MB gap, 26 edges on 4 cores | 1.3 s, 3.2 MB | 1.1 s, 2.2 MB |
| The same on 2 cores | 4.8 s, 3.3 MB | 2.6 s, 2.2 MB |

The real runs shared a busy machine and failed the write guard. On a fraction of a core, 13 edges took 44 s
before and 33 s with the first version of the change: no protocol replaces CPU headroom.

## Mistakes in the first version

- A request that arrived before the parent had the gap was forgotten, so each level waited for a retry:
  3.7 s instead of 1.1 s. The parent now answers it when the gap arrives.
- The reorder buffer first held 768 decoded deltas per shard, which left processes of 64 edges collecting
  garbage instead of catching up. It now merges them, within 192 KiB. The table predates this.
- Every flush decoded the retained history for each child that was waiting.
- A healthy relay that fetched the gap for another region applied it in place of a live delta, and its
  children stalled on that shard. Only the 64-shard simulation showed this.

## That fix was not enough

The simulator and the 16-shard runs suggested that the promise held. At [full size on one machine](release-figures.md#full-size-on-one-machine)
the heal still took 16.5 s. The simulator charges per byte and assumes a 20 ms lookup at the origin, so it showed none of the
three causes below. We found them by polling the gateways' `/status` and socket queues during a heal, and by profiling.

Each row is one run with uniform writes. Other jobs took 3 to 9 cores in all but the last two, and the partitions differ, so the
rows show a trend. The sections below have each change's own gain.

| Build | Partition | Probes | Last edge serves | Repair at the busiest edge | Sent by origins |
| --- | --- | --- | --- | --- | --- |
| `a6f6c9f` | 200 s | 100 | 16.5 s; 90 convergence violations | 19.0 MB | 25 MB |
| the same | 100 s | 0 | 6.4 s | 12.6 MB | |
| bitmap blocks | 170 s | 0 | 9.6 s | 14.3 MB | 23 MB |
| and last ticks in memory | 130 s, twice; 60 s | 0 | 5.8, 4.6; 4.2 s | 13.2, 14.8; 8.8 MB | 20, 18; 10 MB |
| and 2,048 datagrams per iteration | 90 s | 500 | 5.4 s | 12.0 MB | |
| the same | 130 s | 0 | 1.7 s | 12.2 MB | 13.7 MB |

In the third row only 23% of the unchanged keys were hits afterwards. The cluster was refusing reads just before that cut, so they
had probably never been cached. The other runs that we checked kept 100%.

### Bitmap blocks

Validating the gap's Rice codes was 40% of the mesh threads' time. A code with parameter 0 has the size of a bitmap, but was still
decoded one ID at a time. CPU time to accept 64 shards of 1.25 million keys, old and new alternately:

| Density | Rice codes | With bitmap blocks |
| --- | --- | --- |
| 0.15 | 47, 49, 52 ms; 6.4 MB | 50, 59, 51 ms; 6.4 MB |
| 0.25 | 80, 113, 75 ms; 8.7 MB | 6.3, 8.8, 7.1 ms; 10.0 MB |
| 0.43, as calculated for 20 minutes of Zipf writes | 180, 205, 120 ms; 10.8 MB | 3.5, 5.3, 4.0 ms; 10.0 MB |

Below a density of 1/5, the bitmap's extra bytes would cost a 250 Mbit/s relay more time than decoding does.

### Last ticks in memory

The scan of the store had been timed alone at 44 to 108 ms. As the first scan of a loaded origin it took 115 to 400 ms of CPU time and up to 1.6 s
in all, and a gateway waits for three rounds. The standby then timed out and fetched the gap too. From an array of ticks, the same
thread needs 21 to 56 ms, encoding included, for 8 B a key.

### A socket that never drained

Whole rounds of 12 shards were still lost, and each cost the 1.5 s until a resend. The gateway's receive queue stayed full for 3 s,
although the gateway answered `/status` in milliseconds. We first blamed the 2 ms pause between reads, which a harness ruled out.
An iteration of the event loop read 128 datagrams, but 1 MiB from each TCP connection of the six edges on that thread.

### Roofline

The gap is 10 MB, plus the absent-key IDs and the catch-up that follows. A gateway also gets 10% of parity, so 12 MB leaves no margin.
Three rounds of a 100 ms round trip, a 50 ms lookup and 150 ms of pacing are 0.9 s, and noticing the heal takes up to 0.2 s. The 1.7 s
run is near that. The 20-minute run's 6.0 s include 500 probes at 200 edges, which take the machine's 8 spare cores.

## A heal during a storm failed on a saturated machine

Three million keys cost the origins about 36 core-seconds, and 300 edges about 18 at 20 ns a key. With 8 spare cores that is 7 s before the heal's own work.

| Build | Last edge serves | Median edge |
| --- | --- | --- |
| `5293594`, after 30 minutes of load | **12.5**, **10.2** s (the second while profiled) | 7.8, 7.4 s |
| `c38f313`, after 4 minutes of load | **15.3**, 7.5, 7.1 s | 12.1, 6.7, 5.9 s |

In the first row, single edges waited about 5 s for a gap of a few seconds. In a storm such a gap counts as bulk, and a relay ignored a second
request for any bulk delta for 5 s. We inferred that cause from the duration, without a message trace. The wait now grows with the delta's size and span.
A flat 1.5 s, and a wait by span alone, both sent slow edges the long gap twice, which `DisseminationTest` caught.

The 15.3 s were that cluster's first storm, and a region that had never been cut off refused reads too. Compilation in 70 JVMs is the likely cause; it was not profiled.
In the healing region, merges for slow children were 10% of the CPU time, decoding 13%, and the collector 24%, at 60 MB of heap per edge.

## The overload outlasted the storm

We had blamed a plain lack of CPU time, which was wrong. A timeline of CPU time by thread, beside every edge's `/status`, showed that the
storm ended after 4 s and that regions then stayed overloaded until the load stopped. Busy loops, started at the heal, reproduced
that on a warm cluster.

| Observation | Cause | Change |
| --- | --- | --- |
| 25,000 repair requests a second in the healing region; its leaves got the gap up to 12 s after its gateways | Relays forwarded the live stream beyond the gap, so 100 edges buffered and merged it, overflowed, and needed a second gap | Relays withhold it, and send it merged after the gap |
| Gateways answered `/status` in 2 to 3 s and their sockets overflowed, while other edges answered in 0.1 s | `edge --count` put six edges on a thread, and a saturated host gives each thread about a third of a core | One mesh thread per edge, as in a deployment. It costs this cluster about 1.5 cores |
| A region that was never cut off went from 200 to 367 subscriptions, and spent 5% of its time on handshakes | Its relays resigned, although their successors were as slow. The new relays had no history | A storm defers resignation by 15 s |
| Merges for children that were not slow (from the code and the profile) | A relay that read a backlog filled its send buffers before the batch's only flush | It flushes at 64 KiB |
| Each level of the tree took a second, and gateways had 128 detours | Bulk connections were dialed at the heal, and detours doubled the stream | Both are settled before the gap arrives |

One run each, with a partition of 20 s. "First" is the first storm after a restart and 150 to 240 s of load. Except in the first row, no preload had
compiled the batch path, which then costs the origins 30 core-seconds more. Times are for the last edge; **bold** runs violated convergence.

| Build | First storm | Later storm | With 12 busy loops | With 70 busy loops for 6 s |
| --- | --- | --- | --- | --- |
| `6887a44` | **13.2 s** (profiled) | 6.6 s | **25.3**, **17.3 s** | |
| Withholding; early flush | **11.0 s**† | **11.0 s**†, during a compaction | | |
| and a thread per edge | **10.8 s**†, **10.0 s** | **10.1 s**†, 5.5 s | 5.2 s | **8.3 s**; another region refused for 14 s |
| and deferred resignation, and cheaper compaction | 8.3 s | | | 7.1 s |
| and early connections, [back-pressure](storm-back-pressure.md) and [cheaper origins](origin-write-path.md) | 8.2 s | 4.3 s | | |

† Other jobs took up to 10 cores: `nice` has no effect between Linux autogroups.

Old and new then ran alternately on another machine of the same size: a restart on stored data, 240 s of load, and a partition of 60 s.
The host withheld 379 CPU seconds from the first old run, and at most 33 from the others.

| First storm after a restart | `6887a44` | `5ff9804` |
| --- | --- | --- |
| Last edge serves, s | **15.4, 11.6, 11.0** | 7.4, 6.7, **12.1** |
| Median edge, s | 15.3, 11.3, 11.0 | 7.1, 6.3, 8.3 |
| Violations (their kinds were not kept) | 572, 75, 31 | 0, 0, 8 |
| Connected reads refused, thousands | 26, 17, 14 | 4.7, 3.5, 4.8 |
| The same in the 240 s before | 98, 36, 45 | 0, 0, 0 |
| Storm acknowledged, s | 4.3, 3.4, 3.1 | 6.6, 6.8, 7.1 |
| Write p99, s | 1.6, 1.6, 1.3 | 3.9, 2.8, 4.3 |

**The promise was still not safe in this case.** The edges' gain is partly the origins' loss: 300 mesh threads take a larger share of a saturated machine than 48 did.

### What failed

- `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` cut the edges' recompilation in a first storm from 1.8 cores to 0.5, but
  raised the steady load by about a tenth, and the heal took 18.2 s†.
- Children that no longer saw the gap took their busy parent's silence for a failure, and got the gap twice. They now allow 2.5 s more in
  a partition. That allowance at first outlived the heal, so a gateway that paused just afterwards aged leases to 841 ms instead of 257 (simulated).
- A gateway asked a detour for a gap that the origin was already sending, in 3 of 12 simulated heals. It now waits 320 ms for the origin (0 of 12).
- The new timing exposed an older defect (seed 673): an owner sent fills to two edges of another cut-off region in turn, and refused a read
  10.2 s after the fault. Digests now say which shards a region does not reach directly.
- A background warm-up of large key sets and of the batch parser left the origins' compilation in the first storm near 45 core-seconds.
  That run also let a relay answer a lapsed child from inside a merged delta. It took **12.4 s**, but the steady load alone kept the machine 98% busy,
  against 79% an hour earlier, for an unknown reason. Neither change was kept.

## The storm has to wait

### The benchmark limited the storm, and delayed its own probes

With the mesh threads at a higher priority, every edge's `/status` showed a heal within 2 s, but the benchmark reported 15.9 s. In nearly every earlier run, the
heal had ended just after the storm, and we had read that as saturation. In fact one client thread sent the storm and polled the edges, so the polls
waited behind the batches. That thread needs about 1.4 core-seconds for a storm, and a busy thread got about a seventh of a core.

**The heal times during storms above are therefore upper bounds**, and their storms arrived over seconds. The violations were real, since other threads sent those reads.
With its own four threads, a warm storm took 4.6 s, and lapsed leases in every region.

### Priorities

The machine was slow throughout this section: the steady load alone kept it 96% to 100% busy, and writes took seconds. One run each, on a warm cluster, with a partition of 20 s.

| Niceness | Last edge serves | Connected reads refused | Storm |
| --- | --- | --- | --- |
| All threads at 0 | 5.1 s | 2,688 | 4.6 s |
| HTTP, parser and compiler threads of all nodes at 4 | 6.1 s | 3,073 | 3.8 s |
| Collectors at -10 | 4.9 s | 1,610 | 4.5 s |
| Mesh threads at -4 | 5.1 s | 717 | 3.8 s |
| Both at -4 | 4.1 s | 0 | 4.1 s |
| **The origins' HTTP, parser, commit and compiler threads at 5** | 3.6 s | 0 | 5.4 s |
| The same at 10 | 2.7 s | 0 | 7.9 s; 1.2% of the single writes failed |

The chosen row needs no privilege. A lower priority also risks long safepoints. Under the steady load alone, write p99 was 7.6 and 3.3 s with it,
and 5.0 and 4.7 s without. Only with it did writes fail, about 0.1% in most runs, probably at the client's limit of 16,384 on a connection.

### A first storm

Priorities did not help it. A first storm adds about 90 core-seconds of compilation, and a gateway's thread then ran for 70 ms a second and waited for 650. The steady stream alone needs more than that,
and each of the three rounds of gaps waited behind 2 s of the storm in its socket. Only 9% of its samples were in unoptimized code.

Each row is one run and adds to the previous one: a restart of every process, 150 s of load (240 and 120 s in the first row), and a partition of 60 s.
From the second row on, reads continued for 34 s after the heal instead of 14.

| Change | Last edge serves | Violations | Storm |
| --- | --- | --- | --- |
| Priorities | **12.5**, **12.8 s** (profiled) | 67, 37 | 10, 12 s |
| A slow heal [defers batches](storm-back-pressure.md#a-limit-that-adapts); two compiler threads per origin; cheaper address comparison and key set probes | 7.4 s | **10** | 16 s |
| A limit proportional to the lag | 7.7 s | **5** | 16 s |
| Gateways report the peak age of a lease | 5.6 s | **16** | 19 s |
| The limit recovers over 20 s | 8.4 s | 0 | 29 s |
| Edges tolerate a lagging parent until the heal has ended | 5.2 s | 0 | 28 s |

- Deferral alone moved the violations. The storm resumed 8 s after the heal, and misses in the healed region then timed out. That region is a minority, so two
  better measurements of the majority's lag changed nothing.
- In the fifth row, the gateways were done after 4 s. Edges then grafted onto the first relays that had the gap: 249 subscriptions instead of 200, and 152,000 duplicates a second
  instead of 16,000. The last row peaked at 205 and 32,000.
- The simulated test of that deferral first expected 20 to 35 reports from a gateway pair, an estimate. It counted 19, and now expects 15 to 30.
- The new timing exposed an older defect in the simulator: a gateway never replaced its eight remote contacts, although none of them reached the origin.

Old and new then ran alternately on another machine, 76% busy on average, with the new load generator for both and 240 s of load after each restart. No run had a violation.

| | `f27e1e9` | `a8ff7c1` |
| --- | --- | --- |
| Last edge serves, s | 7.7, 6.5, 7.2 | 4.3, 4.9, 3.6 |
| Connected reads refused | 10,258; 9,526; 8,785 | 1; 1; 0 |
| Storm acknowledged, s | 6.7, 6.6, 5.8 | 26.7, 26.9, 26.4 |
| Write p99, s | 4.6, 3.7, 3.6 | 3.2, 3.4, 3.1; a few writes failed in two runs |
| Writes acknowledged a second in the 240 s before | 249,901; 249,976; 250,036 | 249,151; 249,614; 249,438 |
| CPU seconds that the host withheld | 196, 2, 2 | 3, 86, 14 |

On the slow machine, `2b70295` took 7.0 s after 150 s of load, and 8.2 s after 50 s, with no violation. That last case had taken 15.5 s.

The faster machine did not need so long a deferral, but the slow one did. The tolerance has a cost too: if a shard stays down after a heal, a parent that
pauses in the next 5 s is replaced 2.5 s late.

Not tried: preparing all gaps at the origins at once, and deferring a batch before it is parsed. A refused batch is now parsed again at each retry.

### Roofline

A warm storm needs about 55 core-seconds, and a first one about 145. With one or two spare cores, nearly all of that has to come from the steady load, so
either reads or writes must wait. A gateway needs about 0.4 core-seconds until it has the gap of 60 s, which is 4 to 5 s at its share of this machine.
