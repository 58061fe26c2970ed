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
edge is forgotten if all the sampled edges of its region have started since. A live edge that lacks a lease is found only if it is in the sample.

Nodes used to answer with their whole `/status`, with a record for each shard. They now send a summary, and list healthy members only
until one edge of their region has answered. The diagnosis is computed once, on the node, so the page and the command cannot disagree.

## The page

One line for each region in a shared plot cannot work for 30 regions: all lapsed regions lie on the ceiling, and SVG text shrinks
with the screen. Each region now has a strip in its table row, and all text is HTML. A report takes 1.8 s or more while any node is
silent, so its timeout cannot detect a paused reporter quickly; a separate `/healthz` request does, within 3 s.
The 30-region case is tested with synthetic answers, not with 40,000 processes.
