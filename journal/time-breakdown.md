# Where the time goes

The main job is to serve reads at edges while origins take 250,000 writes a second, and to drop every replaced value at once.

## The question for separate machines

On one 32-core machine, a region of 1,333 edges now starts, with 4 shards and no load. That machine cannot show the region beside the full stream of 64 shards, since the
origins and their load alone need most of its cores, and its loopback makes packets nearly free. **Does one whole region work across hosts, and where does its time go?**

The smallest fleet that answers this has 7 hosts of 191 edges, 8 origin hosts and a collector, with 8 cores each. The 40,000 edges are 30 such regions on hosts of the same
layout, so they cannot work while this one does not.

## The answer: no

The commit is `7d4c3996`. The 16 virtual machines were shared, on three sites with round trips of 27, 70 and 93 ms, 1% loss and MTU 1,500. Their network is a user-space
packet tunnel with one thread. The 64 shards were single copies, since 8 hosts cannot hold 192 replicas. TLS and `group_by_host` were on. Each row is one run.

| Edges a host; in all | Start, without load | 250,000 writes and 1,340 reads a second |
| --- | --- | --- |
| 191 in four JVMs; 1,337 | **Failed.** Half of a host's edges had served after 35 to 52 s, and 90% after 79 to 179 s. Two hosts got all to serve once, after 163 and 184 s, but leases kept lapsing | Not run |
| 48 in one JVM; 336 | All after 13.3 to 13.8 s | **Collapsed** in the warm-up. Nearly every read was refused, and the hosts were still saturated two minutes after the load |
| The same, with 4 load connections an edge | All after 52 to 69 s, while the origins restarted; not traced | **Collapsed.** 15 s after the warm-up, each host served 1 to 64 of its 191 reads a second |
| 12 in one JVM; 84 | All after 8.5 to 17.2 s | Two steady runs and three storms: every read served, and no violation |

The collapsed runs produced no report, so their histories were not checked. **The full size was not run.** It would have repeated the first row on 30 times the hosts.

## The table, at 84 edges

Every run failed the write guard (p99 57 and 30 ms against 25, and 184 against 100 in storms), so the speeds are only indicative. In the storms, 2.4% of the probes had a failed measurement.
Steady figures are from the second run; the first had a window p99 of 85 ms. Times are in ms. The clock error was 2 ms on symmetric links.

| Phase | Limit, and how it is counted | 50% done | 90% done | Last | Share of the machines' time | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- |
| Start, until an edge serves | About 6,400: the earliest that any host had a JVM ready for its first edge | 12,542 | 13,951 | 17,220 | Not separated from the JVMs' start | Edges of three hosts, two of which later had the most CPU steal |
| Invalidation, median write | 30: the mean one-way delay of the two sites of origins | 30 | 39 | 45 | Edge hosts: 18% to 28% user, 17% to 21% kernel, 0% disk, 0.5% to 24% steal, 34% to 64% idle until the next tick | Slower machines: the three hosts with 10% to 24% steal |
| Invalidation, p99 write | 46.5: the one-way delay of the farther site | 58 | 67 | 72 | The same | The same |
| Invalidation in a storm, p99 write | 46.5 | 152 | 186 | 189 | Edge hosts: 39% to 48% user, 27% to 33% kernel, 17% to 32% idle | No tail: all edges were late together |
| Storm of 3 million keys, until an origin host has acknowledged all | 900: the time over which the keys are offered | 1,060 | 1,680 | 1,960 | Origin hosts: 56% to 65% user, 18% to 22% kernel, 2% to 3% disk, 11% to 20% idle | More work than cores: 8 origins and their load generator share 8 |

| Request | Limit | Median | p99 |
| --- | --- | --- | --- |
| Write | Half a tick and a sync: 6, and 12.6 at p99 (`fdatasync` took 0.5 to 1.0, and 0.9 to 2.6 at p99) | 11.5 | 29.5 |
| Hit | No network | 0.7 | 4.6 |
| Miss of a key that the region has | One round trip in the site: 2 | 7.5 | 23.9 |
| Other miss, less its round trip to the origin | 2 | 9.5 | 32.2 |

The shares are from `/proc/stat` while probes ran, and cover each whole run, not only the time up to 90%. Sending is the kernel's share and the tunnel's, which took about 0.7 cores of an edge host and 0.55 of an origin host.
Origin hosts in the steady runs had 24% to 38% user, 15% to 22% kernel and 4% to 6% disk time. Before the load, a program that only forwards the stream reached the last of five edge hosts in 0.9 ms, but in 87 ms at p99.

The steady window is within twice its limit. **The size is not:** an edge took 19% of a core, where following the stream needs 1.1%, and 191 edges on 8 cores have 4.2% each.

## What stands in the way

The machines were busy, so each must get less to do.

| | 191 edges a host, starting | 48 edges a host, collapsed |
| --- | --- | --- |
| User; kernel; steal; idle | 54%; 32%; 4%; 10%, on one host | 52%; 37%; 7%; 3% to 7% |
| The tunnel | 1.3 cores on average | Its thread stayed at 92% to 96% of a core |
| Connections | 130 to 210 TCP dials an edge | 17,000 to 20,000 open files in the JVM, which is its limit |
| Stalls of a mesh thread, a host | 184 to 566 | 27 to 136, in the second run |

1. **Lateness still creates connections.** On one collapsed host, 11,500 connections to other hosts' edges were established and 5,000 half open: each edge had one to nearly every other. Only 176 went to origins.
   The mesh threads took 2.9 cores and the read threads 1.9. Which mechanism dials them is not isolated. A miss that turns from its relay to candidates and owners of 64 shards, and pings them all, would fit.
   191 edges on 4 cores of one machine also collapsed under one read a second each, which should reproduce it.
2. **Packets.** The tunnel's thread went from 57% of a core to over 90% within 40 s of the load, and stayed there. Beyond it packets queue and drop, so every peer is late at once.
3. **The stream's cost.** Before any read, 48 edges and the preload's stream kept a host 60% busy. Frames must come before the next attempt at 191.
4. Saturated nodes take lost datagrams for blocked UDP and move them to TCP, about 120 links a host in the start and up to 1,100 in the collapse. That adds packets.

**Wrong guess.** The first collapse began as the JVM ran out of files, so we blamed the load generator's connections. With 500 of those, the mesh opened the rest by itself.

## Twelve edges on one machine, beside 0.6.0

This checks what the fixes of 0.7.0 cost. 12 edges and 6 shards of 3 replicas share 32 cores, with TLS, a round trip of 100 ms, 23,400 writes and 24,000 reads a second.
The runs alternated, with one load generator, and the host withheld CPU time in all of them. No difference exceeds the noise.

| Three runs each | `d1d01d8` | `9a560e64` |
| --- | --- | --- |
| Excess p99, ms | 63, 19, 17 | 12, 25, 21 |
| Write p99, ms | 43, 25, 19 | 21, 29, 21 |
| Cores an edge | 0.81, 0.75, 0.78 | 0.72, 0.78, 0.88 |
| Cores an origin | 0.42, 0.44, 0.40 | 0.39, 0.45, 0.44 |
| Steady runs that passed every guard | 1 | 2 |
| Storms of 281,000 keys: worst acknowledgement, ms | 1,115, 1,208, 1,063 | 1,121, 1,339, 1,065 |
| The same: excess p99, ms | 117, 134, 110 | 100, 105, 102 |
| The same: reads served | 97.3%, 98.3%, 100% | 97.0%, 98.9%, 100% |
| Storm runs that passed every guard | 0 | 0 |
| Runs with a violation of convergence: steady; storm | 1; 3 | 1; 2 |

Those violations are reads that were not served although no fault was injected. They are not traced.
