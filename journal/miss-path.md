# The cost of a miss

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

## Page misses: a missed target

Each request is for a new path, so Candor also fetches that path's purge key from its origin, and stores two objects. nginx keeps its upstream connections, and its cache is on `tmpfs`; with the cache on a busy disk it fell to 1,300 a second, which would flatter Candor.

Candor reached 0.40 to 0.48 times nginx (busy). Its profile:

| Part | Share |
| --- | --- |
| The collector, marking the pages and entries that the misses retain | 33% |
| Two sends and two receives on HTTP connections | 15% |
| Netty's codecs, the storage policy and the response | 21% |
| The read thread: validation, the purge key's fill, two cache insertions | 20% |
| The compiler and the stream | 11% |

The system calls alone would allow about three times nginx, so twice leaves some 15 us for everything else. Caching parsed `Cache-Control` and `Date` values, sharing equal field strings, loops in place of streams and keeping no response head for a page that was read once cut the storage policy from 4.6% to 1.9% of the profile. The gain in throughput was within the noise. Reaching the target needs pages outside the Java heap, a proxy path without message objects, and no fill for a path that was never purged. None of those was built.
