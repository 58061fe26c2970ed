# A busy edge kept rendering from an upstream's former address

**Found by** replaying reports from other caches' trackers.

**How it showed.** An upstream's name moved to a new deployment while the former one kept running. 46 s later all renders still reached the former one, and a purged page was stored again from it.

**Cause.** The name was resolved only for a new connection, a pooled connection had no maximum age, and each event loop stayed with the address that it had last connected to.

**Options.**
- A maximum age alone bounds the error by that age, and spreads nothing.
- Refreshing in the background and using the old answer meanwhile never delays a request, but the first render after an idle hour goes to the former deployment. That is the render after a purge.
- Netty's DNS client knows each record's TTL, but bypasses the system's resolver (`nsswitch.conf`, a local cache), which the mesh uses.

**Fix.** Each request selects an address first, and then a pooled connection to it. `HostAddresses` gives a lookup that began within 1 s. Steady traffic refreshes it at 0.5 s and never waits; the first request after a pause waits for it.
The JDK's cache adds 2 s. `AddressBalancer` takes the addresses in turn. Turns would make every Nth request pay the connect timeout of a dead address, so such an address is tried last and is probed without a request.
A connection also ends after 30 s, for a load balancer that moves behind one address.

**Tests.** `UpstreamAddressTest`.

**Cost.** While DNS hangs, renders wait up to 1 s at the start of each lookup, and then use the last addresses. An address that accepts connections and then fails still gets its share. About 280 lines added and 50 removed, without tests.

## Independent test

The tester is a model that wrote none of the change, and used real processes.

In six moves of a name under load, the last render at the former address came after at most 1.8 s. The first request after 3 idle seconds used the new one. A removed name kept its last address for 100 of 100 reads. With one of three addresses refusing connections, 500 of 500 requests succeeded, and none arrived twice.

**Not fixed.** An address that accepts and then closes keeps its turn: with one of two doing so, 246 of 500 requests got 502.
