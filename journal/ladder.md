# Runs on separate machines

## One region, with frames

One 32-core machine cannot hold 64 shards at 250,000 writes a second beside 1,333 edges, and its loopback makes packets nearly free. At 0.7.0, 336 edges on 7 hosts [collapsed](time-breakdown.md).
Since then, pings have a budget, datagrams need no handshake, and the stream is one frame a tick. **Does a whole region now work across hosts, and if not, what is its largest size?**
The smallest fleet that answers this is the same as before: 7 hosts of 191 edges, 8 origin hosts and a collector, with 8 cores each.
