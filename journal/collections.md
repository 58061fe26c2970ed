# Collections

## Problem

A page could depend only on rows that exist, so a new position never reached a cached portfolio. A revision row kept by a trigger worked, but cut the database's inserts from about 11,000 a second to 1,300.
A collection is an ordinary key, so deltas, the read rule and snapshots needed nothing new. The decisions are all in the origin.

## Where membership comes from

| Option | Outcome |
| --- | --- |
| The PostgreSQL source sends each row's collection and sort key | Not built. Adding a collection would need a copy, which refuses the table, and every spool and marker would carry the extra data. |
| A side record for each member | Not built. It costs a write, and saves no read. |
| A function of the member's key and stored body (chosen) | A delete reads the old body. A new definition is built from the store, and the rows keep their versions. Stored keys use the same code. |

The price: a collection's columns must be in the table's body, and a withheld row has no body. Unless its key names its collection, it withholds all collections of that definition.
The source supplies only the column types, as part of the committed definition.

## The index

| Option | Outcome |
| --- | --- |
| Store the body at each commit | Not built. A write would cost the collection's size. |
| One store key for each member, read by a range scan | Not built or measured. An order book deletes at its head, so each read would skip the tombstones since the last compaction. |
| A tree in the leader's memory | Not built. A new leader would refuse until it has rebuilt it, and old ticks need old trees. |
| A B+ tree whose nodes are store values (chosen) | It needs only gets. Snapshots, undo, replication and backups cover it unchanged. A change rewrites a leaf of about 1 KB. |

All changes of a tick are applied once, at the end of its commit, under the tick's last version. With a `limit`, the version stays if every changed entry follows the last one shown.

## Cost

[The manual](../docs/performance.md#collections) has the figures of three alternating runs. Half of the changes reprice rows anywhere, and half add and remove the best ones. The CPU time is the whole origin's.

- A first benchmark polled in a closed loop, and found a book visible after 31 ms and a row after 13. That was not the window: a hot book is a miss at each tick, and a poll that waits for its fill delays the next one.
  Polls every millisecond, whatever is outstanding, show the same window for both keys in all six runs, within 1.4 ms.
- The collection does lengthen the window of the whole shard, by 1.5 to 9 ms at the median, and its p99 was higher in five of six pairs. The worst run had 116 ms; it was not traced.
- In one profile, the commit thread was 41% busy, and the index was 69% of its samples: 19% parses the rows' JSON and sort keys, 16% reads the store, and 14% decodes and encodes nodes. No part was large enough to replace.
- Ten times the rows cost 79 to 90 against 109 to 115 us. The work grows with the tree's depth, and a tick's random changes share fewer inner nodes; these two were not measured apart.

## Not built

- Pushes of collections. They need a body from the store, which the mesh thread may not read. A hot book therefore costs each region a round trip for each version that it reads.

## The checker

| Option | Outcome |
| --- | --- |
| Record each new body as a `COMMITTED` write of the collection's key | Not built. Those writes are identified by unique bodies, and a book returns to earlier ones. A stale body under a new version would pass. |
| Let the checker sort the rows itself | Not built. It would repeat the product's rules of order, and could repeat their mistakes. |
| For rows, record PostgreSQL's own result in each transaction (chosen) | Each read becomes a set of possible states of its database. It needs one commit order, so the audit has one SQL writer. |
| For stored keys, expand the body into reads of its members (chosen) | The existing checks apply, also to concurrent writers and writes of unknown outcome. |

The first run reported 565 violations, all of them the checker's. A delete of an absent member, or a put and a delete in one tick, rightly keeps the collection's version.
And a copy gives rows the index 0 of a tick that also has writes, which the check of tags took for a second tag; no earlier history had served such a version. [The audit](audit.md#the-check-of-collections) has the runs.

## An independent check

At `6ef9297d`, on real processes with PostgreSQL 15.18 and a checker that shares no code with Candor. Each transaction stored the database's own result for every checked collection.

| Tried | Cases | Result |
| --- | --- | --- |
| Two shards of three replicas. Snapshots and a TypeScript watch of ten collections, under moves between collections and partitions, TRUNCATE, copies, large transactions, and five kills and pauses of origins and edges. NULL, NaN, BC dates, Unicode, `json` and TOAST | 2,212 transactions; 5,092 snapshots; 44,910 collection bodies | No wrong body, stale value, lower version or wrong commit order |
| A page whose inputs are collections of two shards | 873 reads, 8 inserts | All fresh |
| A route's definition removed and added by reload over 60,000 keys, with both leaders paused during the build, and 40 deletes | 1 | Exact |
| A misplaced row, the 1 MiB and 1,024-byte limits, a hidden value, binary members | 1 each | As documented |
| Backup, restore and `accept-loss` of a single copy beside a running edge | 3 collections | Refused until the acceptance, then exact, under higher versions |
| The manual's YAML: 5 paths with no JWT, another's and the owner's | 15 | No leak |
| TypeScript writes through a proxy that delays, repeats and drops | 774 writes, 1,745 attempts | At most once, and in session order |

Not tried: network partitions, duplicate rows, and browsers.

**A DELETE of a collection answered 204** and left its members. It now gets 409, unless it deletes a hidden value.

**A transaction within `transaction_buffer` refused the whole shard.** The buffer bounds the time of one write by its bytes, but each row also changes a leaf of each index.
A row now counts 1 KiB more for each collection, also in the parts of large transactions and copies. Faster indexing would only move the size at which it happens.
The table has the refusals of a row of another table, polled every 20 ms, beside 300,000 orders with two collections. One run each, on a machine at a load of 30 to 120.

| Statement | Refusals: before; after | Until the book was served, in s: before; after |
| --- | --- | --- |
| UPDATE of 43,000 rows, twice | 102, 66; 0, 0 | 3.8, 2.8; 5.7, 5.1 |
| DELETE of 50,000 | 59; 0 | 2.7; 3.8 |
| DELETE of 158,000, large in both | 12; 0 | 8.1; 11.9 |
| TRUNCATE of 92,000 | 99; 0 | 3.5; 9.6 |

The price is in the last column: the table itself is refused for longer, and from a smaller transaction on. Collections of routes are not counted, so a large HTTP batch or a transaction of their members can still delay the shard.

From reading the code: the leak rule sees one node's settings, not the committed definition. An edge that gets a wider route before the origins have a narrower collection serves the old one, which was later [reproduced and fixed](bugs/opened-route-served-the-former-collection.md).
