# An auditor for production

**Problem.** The checker proved the 1 s bound in tests, and nothing showed that it held in production. Metrics and status are the nodes' own claims, so a broken lease rule would hide in them too.

## Design

| Question | Rejected | Chosen |
| --- | --- | --- |
| Which keys does a sampled edge read? | One set of keys that is rewritten every few seconds. An edge that was cut off between two visits has long dropped them, so it misses, refuses, and looks honest however broken its lease is | **Keys for each group of edges,** unchanged and cached until the group's next round |
| What is stored? | Every event, checked by the report. At 180 reads a second that is about 15 million events a day (estimated), and the checker needs a history in memory | **Each round is checked at once,** with its keys' previous writes. One line a round is stored, and the history only after a violation |
| How are edges found? | Through the mesh: members announce no client URL, and the auditor would trust the nodes that it audits | **A file of URLs,** read in each round |
| How many shards are there? | A flag that can be wrong; the admin port, which needs a second token | **The count that explains the shards of a few probe writes** |
| Reads | The Java client: its retries and its `Candor-After` repair the very answers that are to be judged | One plain request each |
| A restart | The same keys: a write of the old process may land 15 s later, and would be an unexplained body. New keys for each run leak | Four sets of keys, in turn. Later [one set, with the recent writes saved](bugs/restarted-auditor-missed-a-stale-edge.md) |

The access log's `proven_age_ms` could have carried the proving stamp through the three read paths and the pages. Instead it uses the lease age at the request's arrival, which the read rule makes a valid bound.
It is up to one frame and 2 ms too high for a hit, and too high by the read's duration for a miss. With the log off, it costs nothing.

## What failed

- The search for the shard count never ended with two shards of which shard 1 was down, since "one shard" explains every saved probe too. `CanaryKeysTest` found it. It now takes the highest count after 24 probes.
- The window was first the time of the first fresh read. A late read, or one after refusals, then showed a window of over 1 s next to "no violation". Beyond 1 s only stale reads count now.

## Evidence

`AuditorIT` gives real edge processes a copy of `Stamps.isFresh` with a lease of an hour, and cuts one off. The auditor reports freshness violations at that edge, `candor check` confirms the saved history, and the access log shows ages above 1 s.
With the real rule, the same cut gives only refusals.

One run had 12 edges, 3 shards, a round trip of 60 ms and 300 writes and reads a second on 2 saturated cores, where edges stalled for up to 3 s. The auditor was stopped for 9 s, and a region was cut off.
It found no violation in 890 cases of freshness, a median window of 35 ms, and one gap. The 24,424 logged answers had a median proven age of 172 ms and a maximum of 900; some that took over 3 s had none, so samples are now kept for 10 s.
With 1,000 writes and reads a second on those cores, it could not connect at its start, and exited. It has not run against more than 12 edges.

Not covered: an edge that is stale and recovers between two visits, pages, watches and PostgreSQL rows.
