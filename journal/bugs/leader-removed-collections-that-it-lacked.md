# A leader that had missed a reload removed collections

**Found by** a model that read the origin, and confirmed by one that ran it. Neither wrote it.

**How it showed.** `collection: true` was reloaded at two of three replicas, and the third took over. A full collection answered 404, and a PUT of its key was stored.

**Cause.** Each leader committed the collections of its own routes.

| Option | Outcome |
| --- | --- |
| Add them to the fingerprint [of the tables](table-rollout-deletes-rows.md) | Not built. A reload would end leaderships, although a leader needs no settings to serve the stored collections. |
| Count the replicas' periodic reports | Not built. A report from just before a reload gives the former settings a majority. |
| The leader asks, and keeps the stored definitions until a majority confirms its own (chosen) | No leader change, and no message once it is confirmed. |

**Fix.** `CollectionAgreement`. Only answers to a query of the present leadership count.

**Test.** `CollectionAgreementTest`.

**Cost.** A change takes effect once the leader and a majority have it. A leader without a majority sends ten datagrams a second to each voter. Replicas of 0.10.0 ignore the query, so they count toward no majority.

## Independent test

A model that wrote none of the fix read and wrote a collection's key every 10 ms during the first start of three replicas, three times. No PUT was stored. The first 5 or 6 reads were 404, before the definition's commit, against 6 to 10 with 0.10.0. A stored collection stayed whole across handovers between replicas of 0.10.0 and the new release.
