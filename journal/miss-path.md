# The cost of a miss

The shared loop and the batching of misses in this entry were replaced by [misses on their HTTP loops](read-loops.md).

The targets: 150 us of CPU over all nodes for a regional miss at 1,000 a second, and twice nginx's page misses on one core. `candor-bench/misses/measure.py regional` and `pages` measure them. "Busy" marks a 32-core virtual machine at a load average of 40 to 90, where the same build varies by a factor of 1.7.

## Roofline

A regional miss needs three wake-ups, three receives and three sends: the request at the reader, the query at the owner, and the answer at the reader. A C program that does the last two, without encryption, costs about 77 us a request on the fleet's machines. With the client's request that suggests 115 us, before four AES-GCM operations, two TLS records and the read rule. At this rate every wake-up starts with cold caches, so the count of wake-ups matters more than the instructions.

The path had nine: HTTP, read and stream threads at the reader, stream, read and stream threads at the owner, and the reader's three again. It cost 328 to 435 us on an idle machine, of which the stream threads took 112 to 151 and the HTTP thread 109 to 119.

## Each change by itself

| Change | Wake-ups | Result |
| --- | --- | --- |
| The read thread has its own UDP socket | 5 | The stream threads' share fell to nothing; 461 to 486 us in all (busy). |
| Connections that miss move to the read thread, and a later deadline keeps the armed timer | 3 | The HTTP thread's share fell to nothing; 188 to 331 us in all (busy). |
| Answering a miss without Netty's message objects | | Not built. The second parse and the response's objects were under 4% of the profile, and the two `eventfd` writes alone 6%. |

**The socket.** A second port would have changed every firewall. Both sockets share the mesh port with `SO_REUSEPORT`, and a three-instruction BPF program selects one by the lowest bit of the session ID. The first socket binds without that option, so a taken port is still an error. Where the kernel cannot steer, one socket receives both flows and forwards. Pushes and copies take the same socket, so the stream's thread no longer decrypts them.

**The move.** Running the read state on an HTTP loop for good would put TLS handshakes, watches and floods of hits in front of invalidations, and would help only the connections that happen to be on that loop. A lock around the state would still need four wake-ups. Instead an HTTP/1.1 connection moves while over a quarter of its requests miss and the read thread has capacity. A workload of hits never moves. A connection that has served a page or a watch stays, because their callbacks outlive the exchange. CPU time alone was the wrong measure of capacity; see [admission](read-admission.md). HTTP/2 connections do not move, and take five wake-ups.

**On an idle machine the target is missed.** Nine rounds at `49d2df0` cost 234 to 419 us (median 266), while another test used other cores. The two read threads took 219 to 286 us, and collections most of the rest.
In a profile from a busy machine, 28% of those threads' time is in the three sends, which wake their receivers, 28% in `epoll_wait` and 3% in the receives. Removing all Java code would leave about 140 us, so the target needs fewer wake-ups than three, which one miss at a time cannot have.

## Sharing packets

On the fleet a packet costs about 90 us outside the program, and a region of 24 edges sends each query and each answer in its own. `MissBatcher` sends them in rounds of up to 24 ms, one packet for each peer. A token bucket charges for packets and messages, scaled by the time that the read thread waits for a processor, so an idle machine or a rate below about 1,300 messages a second has no delay.

At 31,250 reads/s on saturated machines, 83% were served with it and 60% without ([one step each](read-admission.md#a-saturated-region)). The median machine received 4,400 packets a second against 5,100.
We expected the waiting time to tell load from saturation. On the fleet's machines it is at its maximum even at 55% utilization, so there only the bucket decides.

## Page misses: a missed target

Each request is for a new path. nginx keeps its upstream connections, and its cache is on `tmpfs`; with the cache on a busy disk it fell to 1,300 a second, which would flatter Candor.

On an idle machine, in three alternating runs of three rounds, `a820953` served 7,300 to 11,000 a second (0.73 to 1.33 times nginx, median 0.82) and `43a08f9` 6,000 to 10,500 (0.55 to 1.16, median 0.86).
The HTTP and read threads cost 63 to 89 us against 75 to 139, and ZGC 24 to 53 us where G1 took 17 to 29. On a busy machine both builds fall to 0.25 to 0.48 times nginx, which we first took for a regression. The profile there:

| Part | Share |
| --- | --- |
| The collector, marking the pages and entries that the misses retain | 33% |
| Two sends and two receives on HTTP connections | 15% |
| Netty's codecs, the storage policy and the response | 21% |
| The read thread: validation, the purge key's fill, two cache insertions | 20% |
| The compiler and the stream | 11% |

The system calls alone would allow about three times nginx, so twice leaves some 15 us for everything else. Caching parsed `Cache-Control` and `Date` values, sharing equal field strings, loops in place of streams and keeping no response head for a page that was read once cut the storage policy from 4.6% to 1.9% of the profile. The gain in throughput was within the noise. Reaching the target needs pages outside the Java heap and a proxy path without message objects. Neither was built.

### Sharing wake-ups

At `a2dc0f82`, a warm miss of a 1 KiB page took about 100 us on one busy core: the HTTP loop 58%, the control thread 20% and the collector 13%. The kernel had 34% of it all, with 2.5 context switches a miss. No Java method had 2%.
`measure.py pages` gave only 0.24 to 0.35 times nginx on three busy cores, with a profiler attached and some code not fully compiled.

An HTTP loop that woke the control thread only at the end of its iteration had 1.7 switches. In six alternating rounds it took 0.93 of the CPU time (79 to 119 us, against 76 to 154), which is within the noise, so it was dropped.
Twice nginx needs under 50 us. That takes a render without the control thread and without Netty's message objects, which was not built.

### No fill for a new path

Each first read of a page fetched its path's purge key after the render, which loopback hides: it is a round trip to that shard. The edge can compute the key's ID, and its recent deltas show whether that ID changed since the render began, so `PathEntries` now answers without the origin. Tags still need a fill, because `Candor-Version` shows their versions.

With a local application and the origin 200 ms away, the median of 40 new pages fell from 209 to 211 ms (`43a08f9` and `477021a`) to 3.3 to 4.0 ms, in three rounds each on a busy machine. With its two checks removed, seed 6 of `simulate --pages` fails.
