# The tags of a lost response were never purged

Found by a model that ran the documented exceptions on real processes and wrote none of the code.

**Symptom.** A POST committed, but its edge was killed, or the application closed the connection or answered 502. The pages that its response would have named were still old 70 s later. It needed no fault: on SIGTERM, an edge gave a POST of 20 s only 5.

**Cause.** Only the response names those pages, and [no node can guess them](edge-dies-before-its-purge.md).

**Fix.** A route lists them beforehand in `purged_tags`, with its path's variables. Each tag gets an intent of its own at its own shard, like the path, so neither the wire nor the store changed. The intents of the tags end with that of the path, once the response's purges are durable. A response that names an undeclared tag is still obeyed, and is logged once for each route.

A stopping edge now waits for each unsafe request until its response timeout, also if its client has gone.

| Option | Why not |
| --- | --- |
| Store the tags in the path's intent | Its shard would have to repeat purges at other shards twice a second, and a new record format would be needed. |
| Declare prefixes | Each repeat would be a write on every shard, and revalidate every page. |
| Learn a route's tags from its responses | `account-7` does not predict `account-8`. |
| Refuse a response with an undeclared tag | The application has committed by then, and every released route would fail. |

**Test.** `PurgeLossIT.declaredTagIsPurgedAlthoughTheResponseIsLost`, `stoppingEdgeWaitsForTheResponseThatNamesAPurge`, `PurgeClientTest` and `TagTemplatesTest`. The original script passes with the tags of both its pages declared, for which it has a setting.

**Still open.** Undeclared tags, pages in `Location` that have no declared tag, and a commit after the response timeout.

**Cost.** Each declared tag adds two small writes to each unsafe request of its route, sent beside those of the path, and the request needs that tag's shard. After a lost response, which any client of the route can cause, the tag's pages are rendered twice a second in every region until the timeout. One that takes longer to render and has a busy input can get 503 meanwhile. A stop can take a response timeout longer.

## Independent test

The tester is a model that wrote none of the change, and used real processes. A new edge's declared tags were purged by origins of 0.10.0, also at an edge of 0.10.0. A stopping edge waited 9 s for a POST whose client had gone, and its undeclared tag was purged. Pages that render for 0.8 s, with and without an idle input, were served throughout the repeated purges.

**Found and fixed.** A variable stood for the normalized segment and its decoded form, so a lost response to `/accounts/%c3%a9` kept a page with the tag `account-%c3%a9`. The forwarded spelling is now declared too (`PurgeLossIT.declaredTagHasTheSpellingThatTheApplicationReceived`). A tag from any other reading, such as the segment without its `;` parameters or in Latin-1, counts as undeclared.

The original script's case with SIGTERM must run without declared tags, which would hide an edge that does not wait. It passes so.
