# Status that shows an incident

**Problem.** The report listed the nodes that answered, so every failure removed its own evidence: a cut-off region, a dead edge and
a dead origin all vanished, and what remained said "ready". Regions were found only through seeds.

## Knowing what should answer

| Option | Result |
| --- | --- |
| List regions in the settings | Rejected: a region that is missing from the list is the case to catch |
| The browser remembers earlier reports | Rejected: the operator opens the page after the incident began |
| Every edge announces itself to the origins | Rejected: 40,000 edges times 192 replicas, for facts that existing traffic has |
| The reporter remembers the edges of its earlier rounds | Built, and failed the browser test: a region stopped on purpose stayed "cut off". Earlier rounds now only name and date silent nodes |
| **Origins remember three recent senders of each region; edges remember crashed members** | Chosen. No periodic traffic. One new message, `Departure`, tells a shutdown from a crash |

Not covered: a region that went silent before its shards' leaders last restarted is known only by its seeds' addresses. A crashed
edge is forgotten if all the sampled edges of its region have started since.

The diagnosis is computed once, on the node, so the page and the command cannot disagree.

## Covering every edge

**Problem.** A round asked 32 edges of each region. With one of 96 edges 700 ms behind, it said Healthy three times in four, and it never compared settings.

| Option | Result |
| --- | --- |
| Ask every edge | Rejected: 40,000 handshakes for each report |
| Pull through the tree on request | Rejected: free while nobody looks, but each level needs a timeout, one paused relay uses up the round's, and an open page costs two more packets and wake-ups an edge a second |
| A tree over the membership's probes | Rejected: a packed host probes every 2 s, and its edges form long chains, so a summary would take about 30 s (estimated) |
| A field of `Subscribe` | Rejected: a second message in the same datagram costs the same, and leaves the stream's code alone |
| A bitmap of the reporting members, to name a missing one | Rejected: it needs equal views, and grows with the region. Membership names crashed edges anyway |
| **A summary with one renewal a second, and with the next one after a count changes** | Chosen. One call in the stream's code |

Measured with 96 edges in one process on 2 shared cores, 2 shards, 1,000 writes and 200 reads a second, in one run:

| Figure | Value |
| --- | --- |
| Reports that named the edge behind a 600 ms delay | 39 of 40; the first was requested as the delay began |
| Profile samples in status code, 20 s | 133 of 20,453 ms: 0.65% of the process, or 0.007% of a core for each edge |
| Packets that began with a summary, from the start of the cluster | 464 of about 405,000; the other summaries shared a renewal's packet |
| A report | 4 KB, in 0.03 to 0.9 s |

A sample reads each shard's stamp, so 64 shards cost somewhat more; that was not measured. In the simulator, the largest summary of 96 edges is below 600 bytes.

Upstreams' addresses are compared only inside a region, or every fleet with regional application servers would be Degraded for good. Tokens are not compared: a hash of them in `/metrics` would allow offline guessing.
The alerts use each node's own metrics, so they need no node to collect the fleet.

## The page

One line for each region in a shared plot cannot work for 30 regions: all lapsed regions lie on the ceiling, and SVG text shrinks
with the screen. Each region now has a strip in its table row, and all text is HTML. A report takes 1.8 s or more while any node is
silent, so its timeout cannot detect a paused reporter quickly; a separate `/healthz` request does, within 3 s.
The 30-region case is tested with synthetic answers, not with 40,000 processes.
