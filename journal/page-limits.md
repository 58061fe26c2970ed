# Pages under ordinary traffic

Five reports from other caches' users also showed in Candor, and two features were missing. Each report's script failed before its change and passes after it. The figures are single runs on two busy cores.

## A crawler evicted every popular page

Caffeine counts each `get` of a present key, and each `put`, as a read. One page miss made about six such calls, so a URL that was read once looked as popular as one that was read in six rounds.
Now only a client's lookup counts, and a page is weighed again only if its inputs exceed an allowance. Of 400 popular pages beside scans of 3,000, 0% were hits, and now 99.9%.

**A wrong guess.** The same change did nothing for keys: 77% before, 75% after. The edge was also its shard's owner, whose log took 3/4 of `edge.cache_size` and evicts without frequencies. That left the 400 keys 86% of the rest.
The log now takes 2/3, which gives 89%. This moves the limit and does not remove it: at a holder, a scan still evicts what exceeds a third of the cache.

## Large pages exhausted the heap

A page's weight now includes the collector's padding, as an entry's did, and the cache takes at most a third of the heap.

## Hits were compressed again

Compressed bodies had 1/32 of the heap, with weak keys. With 4,000 values of 50 KB, a hit took 280 us with gzip and 93 without; now 94 and 121.

| Option | Outcome |
| --- | --- |
| A larger share of the heap | Not built. Weak keys are cleared late, so garbage would fill that share |
| A field of the entry | Not built. A holder loads a body again from its log, and would compress it again |
| By key and version, within `edge.cache_size` (chosen) | A version has one body, so the copy outlives the entry. A page keeps its own copy, within `pages.cache_size` |

## A rolling restart lost every page

A stopping edge offers each page to the edge that owns it next, which fetches those that it lacks. An owner without any copy asks that same edge before it renders, and waits for up to 100 ms.
No new safety rule is needed, since every read validates the page that it finds. The cost is one round trip in the region before a page's first render.
Copying every render to a standby would also cover crashes, but doubles the traffic of pages that change each tick; it was not built.
The first version also asked the standby after an owner had timed out. The resumed read then asked the silent owner again, and waited twice.

## Large objects and ranges

A body above `pages.max_page_size` is stored by each edge for itself. The owner only tells the others that it is oversized. Sending it in parts would hold up the fills on that connection.
Slices, as in nginx, would cover objects of any size, but need an application that answers ranges with a strong validator. They were not built, so bodies above a quarter of the cache still reach the application.

Varnish removes `Range` from every miss. That downloads a whole video for one range, or sends a one-time link twice. Here the range is forwarded, and the request is repeated without it only if the 206 is storable and small enough.
Only a 200 is stored from a request with a range, since an error may be that range's own.

## `consistency: ttl`

Such a page keeps its dependency on its path, so purges and unsafe requests work while the edge is connected. When a validation cannot decide, the read checks only the age. It does not bind the page then, so hits resume only after a full validation.
Until then each read passes the control thread. A page whose entry a delta has invalidated is rendered again, even without a lease.

## Prefix purges

| Option | Outcome |
| --- | --- |
| A page depends on a key for each of its prefixes | Not built. Every hit checks more entries, and the rules for an unreachable path need to cover several keys |
| The origin raises the version of every path below the prefix (chosen) | Edges are unchanged, and so is the cost of a hit. The origin cannot list those paths, so it invalidates all 65,536 purge IDs, and each other page revalidates once |

The list of prefixes is a new record that an earlier release would ignore, so the store format is 8.
