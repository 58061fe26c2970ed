# Where the time goes

The main job is to serve reads at edges while origins take 250,000 writes a second, and to drop every replaced value at once.

## The question for separate machines

On one 32-core machine, a region of 1,333 edges now starts, with 4 shards and no load. That machine cannot show the region beside the full stream of 64 shards, since the
origins and their load alone need most of its cores, and its loopback makes packets nearly free. **Does one whole region work across hosts, and where does its time go?**

The smallest fleet that answers this has 7 hosts of 191 edges, 8 origin hosts and a collector, with 8 cores each. The 40,000 edges are 30 such regions on hosts of the same
layout, so they cannot work while this one does not.
