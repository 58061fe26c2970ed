# A hit's cost grew with the number of routes

**Found by** replaying reports from other caches' trackers.

**How it showed.** With 1,000 routes, a hit took 14 µs of CPU time on the first route and 169 µs on the last.

**Cause.** Five lookups scanned the route list: access, the latency histogram, placement, the push policy, and the earlier JWT routes that could alias a page. A route's `cors_origins` was scanned too.

**Options.** Matching once for each request divides the cost by a constant only. A cache from key to route helps no miss, and grows with the keys. A map of literal prefixes fails for patterns that start with a wildcard.

**Fix.** `PatternIndex` is a trie of segments whose nodes know their lowest pattern index, so the first match in list order still wins. It does not allocate.
The alias check uses two more tries of decoded, case-folded patterns, with and without the upstream's prefix. They only select candidates; the former check still decides.

**Measured** with `wrk -t1 -c16` for 4 s on a 1,000-byte value, as the edge's CPU time for each request. The nodes and wrk shared 3 cores of a busy machine. The last of 1,000 routes now takes 13 µs, and the first 14 µs.
With few routes, 0.6.0 and the new build ran alternately, three times each with two measurements. The new build also has the [connection limiter](idle-connections-refused-new-clients.md) and the [request limiter](one-party-took-upstream-permits.md). The differences are within the noise.

| µs for each hit | Run 1 | Run 2 | Run 3 | Mean |
| --- | --- | --- | --- | --- |
| key, 0.6.0 | 14.6, 15.9 | 15.7, 14.0 | 13.3, 15.2 | 14.8 |
| key, new | 13.2, 12.4 | 15.1, 15.0 | 13.8, 13.2 | 13.8 |
| page, 0.6.0 | 14.0, 15.5 | 14.1, 13.1 | 15.0, 15.0 | 14.5 |
| page, new | 13.2, 15.1 | 16.1, 14.2 | 13.6, 14.4 | 14.4 |

**Tests.** `PatternIndexTest` and `RouteTableTest` compare random patterns with the linear scan. The latter also compares the CPU time with 4 and 10,000 routes.

**What remains.** A bearer token is compared with every token of its file, in constant time for each. Patterns that mix literals and wildcards at the same positions cost one node for each distinct prefix that matches the key.

**Cost.** About 330 lines added and 70 removed, without tests.

## Independent test

The tester is a model that wrote none of the change, and used real processes.

Five random lists of 41 routes had JWT routes, wildcards and upstream prefixes. 22,500 requests varied case, escapes, separators and the user. Status, body and `Cache-Control` equalled those of release 0.6.0 for each. A hit took 12 µs of CPU time on the first and on the last of 1,000 routes.
