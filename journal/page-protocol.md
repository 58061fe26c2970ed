# The page protocol

## Problem

A page has several inputs, which are unknown until it is rendered. A render can take longer than a lease, its response may turn out private or endless, and its inputs may change every tick. A region should still render it once per change, and a hit should cost about what a stored key's does.

## Who calls the application

| Option | Outcome |
| --- | --- |
| The owner calls it and returns the page | Not built. A private or large response must then be streamed over the mesh, or be dropped and requested again, which sends one-time links twice. |
| The owner grants the render to the first edge that asks (chosen) | That edge calls the application with its own client's request, and reports a storable page to the owner. Anything else goes straight to the client. It costs heartbeats, so that the owner can tell a slow render from a dead edge. |

## How a page is invalidated

A second index from key IDs to pages would add a probe per ID to every delta, on the mesh thread. Instead a page holds references to the cache entries of its dependencies, and is a hit while each of them is. The delta path is unchanged. The cost is that an edge also fetches its pages' inputs from their owners.

Every edge validates a page against its own streams, so the owner and the application's handling of `Candor-After` affect only the number of renders.

A tag is a reserved key, and its dependency is the tick that was sealed before the render began. That alone closes the slow-render race. For the slow 304, a renewed page keeps its old dependencies, and a superseded page is never offered for validation: an `ETag` or a `Last-Modified` with one-second resolution need not change with a purge.

A tag purge is a put and a path purge is a delete. Deletes need no storage, but change the version of every key under the same absent-key ID, so a high rate of tag purges would cause unrelated renders. Paths can be purged by anonymous POSTs, so they must not create records.

## Freshness counts from the read's arrival

A stored key's answer must have a stamp under 900 ms old when it leaves. Under that rule a page with a hot input and a render of 1 s would never be served. A page read instead notes its required ticks on arrival, under live leases, and needs the leases to be live again when it leaves. That is the freshness promise as stated, which counts from when the read was sent.

## A wrong guess: exact lookups

The first version fetched each dependency as of the read's required tick, as a snapshot does. The simulator failed 21 of 300 seeds, 20 of them on one refetch: after a render of over 2 s, the region had dropped the old version and fetched its body again.

Treating such a lookup as "superseded" would starve slow pages with many inputs. The missing fact was already known to the snapshot: it is current through its `Candor-After`. `Candor-Inputs` now carries that tick as `t`, and validation fetches only latest versions. None of 1,000 seeds then failed in this way.

That left one failure in 3,000 seeds. The owner still held the old version and found a page current; the asking edge held only the new one, rejected the page, and asked again until its limit. The owner now raises each dependency's tick to the one that it has checked, as a fill's `currentThrough` does.

## A second wrong guess: refusing without the path's shard

Every page depends on a key for its path, so that `PURGE` can reach it. At first that key was treated like an input. The fault audit then reported "no coordinator": pages whose inputs were all on live shards were refused. A stored page cannot be trusted without its path's shard, but a render that begins after the read arrives follows every purge that the read must see. Such pages are now rendered back to back on each edge, within `pages.max_requests`.

## Mutations

Each change below was made alone, and `candor simulate --pages --seeds 40` was run (simulated).

| Mutation | Failing seeds | Reported as |
| --- | --- | --- |
| A superseded render answers every waiting read | 40 | no resurrection, purge freshness |
| A hit checks only its first entry | 35 | causal order, no blind serving and others |
| Collapsing ignores `Vary` | 33 | page privacy |
| A purge in the first 100 ms of a render is ignored | 10 | purge freshness |
| A superseded page becomes a hit | 9 | no resurrection |
| No lease check | 8 | no blind serving, purge freshness |
| Any change during a render rejects it | 7 | availability, no coordinator |
| No wait for `applied` | 4 | causal order |
| No owner | 2 | one render |

## The cost of a hit

The first hit path called the stored key's check for each dependency, which loads the entry's value, version and content type. On a busy machine, pages with two inputs were 2%, 12% and 21% slower than stored keys in three runs. A page now keeps its entries and their shards in arrays, and loads only each entry's validity flag. That gave 8% on the busy machine, and 2%, 4% and 8% on an idle one. The first version has no idle run, so the gain of the change is not separated from noise.

## Not done

- A page's first read fetches its path key after the render, which adds a round trip to the origin. Fetching it beforehand would waste a fill on every uncacheable URL.
