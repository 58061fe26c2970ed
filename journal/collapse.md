# A region that collapses under its own reactions

On seven hosts, 336 edges collapsed under 4 reads a second each, and 1,337 did not start ([time-breakdown.md](time-breakdown.md)).

## The loop

`candor-bench/fleet/rehearse.py` gives each host a network namespace, and drops its packets above a rate. With 4 hosts of 32 edges,
16 shards, 4,000 packets a second and 6 cores, 0.7.0 never started, without any read. A temporary patch counted each message, and the message that caused each dial.

1. A candidate pings its peers. A first ping waits for a handshake, and after 100 ms of silence a second one dials the fill lane.
2. Three peers that are silent for 1 s count as a split. The edge then pings the relays, candidates and owner of every shard, and reports to every leader.
3. Those peers wait for handshakes too, so they are silent, and the split never ends. Each gets 10 to 14 pings a second.

After 65 s the 128 edges sent 49,000 pings a second, four of five messages between edges. In 160 s they dialed 121,000 times, 82% of them for a ping.
