# The independent audit

A model that wrote neither the core nor the server recorded what clients sent and received while
nodes failed, and judged the record with `candor check`. [Checking](../docs/contributing/checking.md) has the
commands. A second model, which wrote none of the product, made [the final audit](#the-final-audit), and a third
[repeated it](#the-repeat-after-the-changes-for-overload) after later changes.

## What is promised, and what tests it

| Promise | Histories that the checker's tests must reject |
| --- | --- |
| integrity | a body that no write produced, that was served before its write began, or whose write was rejected; two bodies for one version; two disappearances for one delete; an old body above a write that followed an accepted loss |
| durability | an origin without an acknowledged write; a write ordered below an earlier acknowledged one |
| freshness | an old value or 404 just over 1 s after a put, a delete, a PostgreSQL commit, or the first read of a timed-out write |
| no blind serving | an answer 1 s into a partition, or after the last detour died |
| causal order | a cause older than the transitive past, or than `Candor-After` |
| consistent page | an effect beside a stale cause; half of a batch |
| no resurrection | a value after its delete; a 404 whose version goes back |
| one refetch | a second body with no fault, with a fault in another region, or after a fault that left the region intact; more revalidations than writes; a stated cause that the setup rules out |
| convergence | a refusal 10 s after a heal |
| no coordinator | a refusal of a live shard while another shard, or a minority of its replicas, is gone |

| Other statements in the docs | Test |
| --- | --- |
| A write answered with 503, 307 or 4xx has no effect | recorded as rejected, so integrity covers it |
| A single copy on an old or empty disk refuses, and names `accept-loss` | scenarios `OLD_DISK` and `EMPTY_DISK` |
| A replica catches up before it votes | `STALE_MAJORITY`, `EMPTY_DISK` |
| A leader change repeats no fill | one refetch, except for answers sent from 1 s before the fault to 10 s after it |
| Slow readers do not affect others | they run in each convergence period, with no fault recorded |
| A retried write never overwrites a newer one unnoticed | `JavaClientIT`: three writers append with `If-Match` while the leader is paused and killed |
| An invalid frame closes its link and changes no state | `InvalidFrameTest`, seven defects |

This workload sends no HEAD, conditional GET, HTTP/2 request, tag purge or PostgreSQL commit. The
final audit covers those.

## The checker believed too much

The first version excused a repeated fill after any fault near the region or shard, and believed the
reasons "evicted" and "invalidated". An edge that flushed its cache at each leader change, or
revalidated on every read, would have passed. After one accepted loss it also allowed any old body
for the rest of the run.

Rejecting all stated reasons would fail every run with a small cache, because clients cannot see an
eviction. So the recorder declares which causes its setup rules out, and the other exceptions need a
fault or a write at the right time. On one history of 1.1 million operations, the 3,600 repeats split
into 3,272 owner faults, 86 lost answers, 211 revalidations after a fault and 31 merged deltas. None
rested on a label. The remaining slack is the 10 s after each fault, which in a dense schedule is
most of the run.

## Findings

| Finding | Evidence | Fix |
| --- | --- | --- |
| An old disk and a lagging replica elected a leader without acknowledged writes | `STALE_MAJORITY` | `a1515aa` |
| A region got bodies twice after it was split | `SPLIT_REGION` at 1,500 operations/s | `d200591` |
| A page with all inputs on live shards was refused while the shard of its path was down | 7 of 441 cases of no coordinator | `035e556` |
| A delta skipped entries when three or more had one key ID. **This audit missed it** for 16 million operations, because no two of its keys shared an ID; the author of the page cache found it | with six such keys, 3 violations of causal order in 20 s | `3d8d689` |
| The client repeated `putIfAbsent` after an unknown outcome, which could undo another client's delete | code review, then a failing test | `fc515bd` |
| The client kept sending writes to a paused leader | code review, then a failing test | `fc515bd` |

A wrong guess: I took the refused page for an error in the test, since a purge of the path could be
missed, and changed the test. The second reader objected that a new render needs no such lease. The
test was restored and the product fixed.

## Runs

The last two runs follow the fixes above: 11,305,557 operations with no violation. Local runs had 3
regions 80 ms apart, on a 32-core machine whose load average was 30 to 120. Each round has every
scenario that its replica count allows. "Served" is the share of connected reads.

| Commit | Setup | Operations | Faults | Served | Violations |
| --- | --- | --- | --- | --- | --- |
| before `3514c54` | the first two findings | not kept | | | **yes** |
| `a1515aa` | 1 replica | 1,123,841 | 36 | 99.963% | 0 |
| `a1515aa` | ten machines, first checker | 688,094 | 37 | 99.995% | 0 |
| `915b10b` | ten machines | 1,334,370 | 114 | 100% | 0 |
| `fc515bd` | 3 replicas, TLS | 2,062,421 | 42 | 99.831% | 0 |
| `d359b03` | 1 replica, 9 edges | 2,647,250 | 72 | 99.997% | 0 |
| `46a802f` | 1 replica, 20,000 keys, 1 MiB caches | 1,890,386 | 36 | 99.945% | 0 |
| before `035e556` | short form, first with pages, twice | 36,179 and 34,404 | 11 | 99.6% | **7 and 6** |
| `d088661` | 3 replicas | 4,318,321 | 84 | 99.727% | 0 |
| `98d4c9d` | 1 replica, pages | 4,562,674 | 72 | 99.840% | 0 |
| `98d4c9d` | first with shared absent-key IDs | 21,756 | 1 | 100% | **3** |
| `63cae77` | 3 replicas, TLS, pages; seed 6, rate 8,500, 2 rounds | 6,841,322 | 84 | 99.102% | 0 |
| `b78ca09`, before its rebase | 1 replica, pages, shared IDs; seed 8, rate 9,000, 2 rounds | 4,464,235 | 72 | 99.949% | 0 |

The [unserved reads](#why-3-replicas-served-less-than-999) lie before the first fault or within 10 s
of a fault's start or end, where no promise applies.
The two short forms pass when pinned to 2 cores, in 251 s together.

The ten machines were 3 origin hosts (two replicated shards and three single copies), 6 edges and a
client, with TLS, tokens, and 10 ms delay and 1% loss on the edges. An observer process on each host
exchanged datagrams with the others every 20 ms, and the fault schedule came from its gaps, not from
Candor. The second run had pauses, kills, four kinds of partition, power loss on all origin hosts at
once and on each in turn with its replicas wiped, clock steps of 2 s to 20 minutes in both directions
on every node, restarts with a clock 10 minutes off, disks limited to 30 IOPS, and `ENOSPC`.

As a control, the power loss was repeated with `fsync` replaced by a no-op. No shard served
afterwards, and the checker failed all 31,019 cases of convergence, so the fault does drop unsynced
data.

## Parsers and their fuzz tests

| Parser | `*FuzzTest` |
| --- | --- |
| Mesh messages, deltas, key sets, erasure-coded fragments | `MessageCodec`, `Disseminator`, `Membership` |
| Frames, hellos, datagrams | `Framing` |
| Replica frames, reports and probes | `ReplicaFrame`, `ReplicaProbe` |
| HTTP fast path, batches, `Candor-Inputs` | `DirectRequest`, `BatchFormat`, `InputsHeader` |
| Cache directives, tags, dates, ranges, entity tags | `PageHeaders`, `ResponseFields` |
| Keys, versions, snapshots | `ClientParsers` |
| Configuration, units, addresses, path patterns | `Config`, `ValueParsers` |
| pgoutput, array literals | `WalDecoder`, `ArrayLiteral` |
| Histories, fill logs, metrics, host lists | `HistoryReader`, `TextParser` |

Each ran once under Jazzer for 10 to 60 s, and none found a failure. Store records, log entry headers and backup archives are not fuzzed. Candor writes them itself, and
RocksDB, Ratis and ZIP checksums guard them.

## The final audit

The two long runs had **13,211,590 operations with no violation**, at a load average of about 114.
Two changes to the mesh followed them. The two short runs cover those with a subset of the scenarios.

| Commit | Setup | Operations | Faults | Served | Violations |
| --- | --- | --- | --- | --- | --- |
| `05bb4a2` | ten machines as above, with 100% outbound loss in place of partitions | 1,330,694 | 69 | 99.919% | 0 |
| `f688032` | 3 replicas, TLS; seed 21, rate 8,000, 2 rounds | 7,397,171 | 84 | 99.772% | 0 |
| `f688032` | 1 replica; seed 22, rate 7,000, 3 rounds | 5,814,419 | 108 | 99.900% | 0 |
| `d4bf7c4` | 1 replica, 9 edges; network faults, pauses and kills | 596,115 | 20 | 99.904% | 0 |
| `d4bf7c4` | 3 replicas, TLS; leader faults, a split and a partition | 821,011 | 12 | 99.868% | 0 |
| `61624c5` | 3 replicas, TLS, one machine; run by a model that wrote part of the code | 2.77 million | 42 | 99.391% | 0 |

### Findings

Reading the code found all three wrong answers. No workload reached them, the new ones below included.

| Finding | Evidence | Fix |
| --- | --- | --- |
| Every row of a table became a 404 if `ALTER TABLE` rewrote it, for an unlisted column, between a slot's snapshot and the copy. A rewritten table appears empty to an earlier snapshot | a migration of two statements 0.7 s apart, on real processes; `PostgresRowsIT` | `f2cc8ed` |
| Rows stayed stale if one transaction made a partition unlogged, changed it and made it logged again | real processes; `PostgresRowsIT` | `f2cc8ed` |
| For about 0.5 s after a relay's clock jump, its child could place a stamp that was 3 s old 2 s in the future. The jump of 6 s left out the drift allowance | `LeaseClockTest`; not reproduced on processes | `a93fb03` |
| The threat model said that an edge cannot purge. The docs omitted that a request with a cookie gets the anonymous page | code review | the docs |

The commands of the README and of the pages on HTTP, the client, rendered pages, PostgreSQL and
restores worked as written, with local directories and URLs substituted.

### Further promises in the docs

Three temporary Node.js programs, each with its own oracle, tested these on real processes. They are
not in the repository. None found a violation.

| Promise | Checked |
| --- | --- |
| HEAD, 304 and HTTP/2 answers are intact and fresh, and honour `Candor-After` | 115,251 served reads: 19,552 HEAD, 5,757 with status 304, 55,781 over HTTP/2 |
| A purge by tag, by path or by POST takes effect in 1 s, also on a render or a 304 in progress | 74,174 purges; 15,736 renders that a change overtook; 1,434 upstream 304s |
| `private`, `no-store`, `Set-Cookie`, `Cookie`, `Vary: Cookie`, `Authorization` and JWT pages reach only their user | 44,248 personal answers and 7,512 cookies, for 3 users |
| A missing, expired or foreign JWT is denied on pages, keys and snapshots | 1,542 requests |
| A PostgreSQL commit is fresh, never goes back, keeps its TOAST values and appears as a whole | 30,404 commits; 18,174 reads, of which 8,925 were snapshots |
| Streamed and split transactions with savepoints, key changes, TRUNCATE and origin kills leave the store equal to the table | 290 transactions; 876,000 row comparisons |
| Bulk deltas, ID reuse, coarsened history and gaps of up to 24 s leave no stale key | 920,872 writes to 40,000 keys; 8,160,000 comparisons on 6 edges |

The first five rows are four runs with 46 faults: kills and pauses of edges and leaders, database
crashes, dropped slots, partitions and delays. Two had 3 replicas and caches of 1 MiB. As a control, a
freshness bound of 1 ms gave 78 violations in a short run. That program checks no liveness. In one run
it got 419 upstream timeouts, probably because it was overloaded as client and application; at a
third of the rate there were none.

Only their authors have tested the limits tables, certificate renewal, the threat model, shards of 5
replicas, dependencies between PostgreSQL shards, and one render per region.

### Why 3 replicas served less than 99.9%

Overload was only one cause. Two runs with one seed, at load averages of 86 and 99, gave:

| Unserved connected reads | Pages and keys on the same connections | On separate ones (`3a85f7a`) |
| --- | --- | --- |
| The client timed out, behind a pipelined page whose application waited 10 s for a paused edge | 2,739 | 0 |
| Refused within 3 s of a leader's failure | 928 | 876 |
| Refused within 3 s of a pause or cut of the region's other edge, which owns half the keys | 175 | 247 |
| Other | 14 | 2 |
| Served | 99.674% | 99.866% |

The first row was a defect of the test. The second exists only with replicas: a shard that keeps its
majority counts as connected during its failover, while a dead single copy does not. Under that load
one failover took 1.4 s, which outlasts the lease. Two other models checked that the changed test is as
strict.

In the long run with 3 replicas, 7,084 of 9,015 unserved reads followed three kills of an origin. In
both long runs, an edge also refused some reads for seconds when the other edge of its region rejoined
after a restart. A cold JVM that becomes an owner is the likely cause, which was not confirmed. No
local run had a quiet machine.

### A failure under overload

The short form failed once on 2 cores at a load average of 105, with a median read of 2 to 3 s: one
revalidation without a body, 1.9 s after the value. The key was written 1.6 s before the first fill,
and the region refused the shard in between. That fits a late merged delta, which the promise permits
but the checker excuses only for 1 s or after a recorded fault. The checker stays as it is.

## The repeat after the changes for overload

Later commits changed the read rule's data structures, key-set coding, fills, membership and the origin's index of
changes. A model that wrote none of them read them, found no wrong answer, and ran the long form. Its own commits to the
product are refactorings. The last two runs had **13,666,640 operations with no violation**, and cases of all ten promises.

| Commit | Setup | Operations | Faults | Served | Violations |
| --- | --- | --- | --- | --- | --- |
| `b028ee8` | 1 replica, half the heap; seed 40, rate 1,200, 1 round | 288,890 | 36 | 99.887% | 0 |
| `c38f313` | 3 replicas, TLS; seed 41, rate 12,000, 1 round | 4,219,004 | 42 | 99.936% | **15** |
| `c38f313` | 1 replica; seed 42, rate 12,000, 2 rounds | 5,422,489 | 72 | 99.913% | **18** |
| `2f1c16c` | seed 41 as above, with the corrected recorder | 6,681,447 | 42 | 99.718% | 0 |
| `2f1c16c` | seed 42 as above, with the corrected recorder | 6,985,193 | 72 | 99.922% | 0 |

Each pair ran side by side. The second shared the machine with other work and took longer, hence its larger counts.
Power loss, clock steps, PostgreSQL and the [further promises](#further-promises-in-the-docs) were not tested again.

### The recorder took its timestamp too late

The failed pair had 19 violations of causal order, 12 of no resurrection and 2 of durability. In one, a write
joined a tick that had been acknowledged before the write "began", which no origin can do. The recorder read its clock
*after* the socket write. Above a rate of 10,000 it has two threads, and one that is descheduled between the write and the
clock records its request as later than an answer that the other received meanwhile. One thread cannot produce that order.

`2f1c16c` reads the clock before the write, and another model checked that it is as strict as the promises. To test the explanation
on the failed histories themselves, each invocation was moved back to its thread's previous timestamp, before which it
cannot have been sent. The median shift was 29 us, and all 33 violations disappeared.

### Changes to tests and measurements

| Change | Judgement |
| --- | --- |
| `7c5211e`: a 503 ends a probe's stale period | It fits the window's definition, but windows with refusals are not comparable with earlier ones |
| `8fba0c2`: a recovery is polled on one shard first | Still an upper bound |
| `9856fdb`, `f4164bc`: fewer connections for polls | The first alone could understate a window; together they cannot |
| `7eda499`: churn restarts an edge inside a running JVM | Its join times omit a cold JVM; `--processes` includes it |
| `3cd4af4`: the simulated overload drops no fills | As in TCP, but it omits the transport's timeout of 3 s |

## The repeat after the changes for heals and storms

A model that wrote none of these changes read them and repeated seeds 41 and 42 unchanged, side by side, at load
averages up to 190. It wrote the one-line fix below. The last two runs had **13,893,537 operations with no violation**.

| Commit | Seed | Operations | Faults | Served | Violations |
| --- | --- | --- | --- | --- | --- |
| `2139127` | 41 | 6,429,136 | 42 | 99.688% | **4** |
| `2139127` | 42 | 8,230,729 | 72 | 99.908% | 0 |
| `2a7ef66` | 41 | 6,785,672 | 42 | 99.839% | 0 |
| `2a7ef66` | 42 | 7,107,865 | 72 | 99.837% | 0 |

Four page reads violated convergence. The JDK's HTTP server closes connections without notice above 200 idle ones, and
an edge retried a GET only once, on another pooled connection that could be closed too. `UpstreamRetryTest` reproduces
the resulting 502. The history holds no status codes, so the attribution is an inference: both runs before the fix logged
502s, and neither run after it did. A GET is now retried until it fails on a new connection. The cost is that a request
which makes the application drop its connection is repeated on each pooled one.

| Found by reading | Fix |
| --- | --- |
| A partition's longer silence timeout outlasted the heal. A gateway paused 0.7 s after it aged leases to 841 ms instead of 257 ms (simulated) | `a5397fb` |
| A steady lease age above 610 ms throttled batches forever | `201df1b` |
| A storm batch lost its longer timeout on replicated shards | `4d972c4` |
| If an early flush makes a send buffer writable during a poll, the next poll waits for a timer or message | none |

The longer timeout leaves the guard on the batches' p99 as it was, but under 1% of them may now take 10 to 120 s without
failing a guard. These runs have no storm, no gap of millions of keys, and only two edges in a region. Power loss,
clock steps, PostgreSQL and the further promises were not tested again.

## The repeat after write priorities and deferred batches

Models that wrote none of these changes read them, and repeated both seeds unchanged at `2b70295`. A first attempt was ended by accident before any verdict.

| Seed | Operations | Faults | Served | Violations |
| --- | --- | --- | --- | --- |
| 41 | 4,430,265 | 42 | 99.565% | 0 |
| 42 | 7,734,863 | 72 | 99.878% | 0 |

Seed 41 completed a third fewer operations than before, and served a smaller share. A simulation on 12 or more threads shared the machine, and now takes precedence over
the origins' HTTP and compiler threads. The two causes were not separated.

| Found by reading | Fix |
| --- | --- |
| Retries let refused batches pass the guards, and the extra load after a heal diluted them | Both guards are as strict as before |
| A second slow heal in a minute deferred nothing | A budget of deferred time |
| Raft's threads could inherit the commit thread's priority | Replicated shards keep theirs |
| One large batch a second passes any limit | none |
| A lag that stays between three quarters of the threshold and the threshold keeps a limit at its minimum | none |
| Replacing remote contacts can evict the present detour, which then ranks as impaired | none |

## The repeat after cursors, the value log and cluster identities

A model that wrote no product code extended the audit to 39 scenarios and address changes, and ran parts of it on 4 cores of one machine:
9 edges, 2 shards, 400 operations started a second. `make audit` has not been run from start to end, and no run used separate machines, power loss, clock steps or PostgreSQL.

| Commit | Run | Result |
| --- | --- | --- |
| `7ee75b5`, before the fixes | 14 scenarios, 3 replicas | 8 violations of no coordinator while an edge had lost its remote links |
| `7ee75b5` | Address changes, 1 and 3 replicas | 1,348 and 1,994 violations of convergence |
| `7ee75b5` | Foreign seed | A healthy origin took the other cluster's position for a rollback, and refused for the rest of the run |
| `2b486b4`, the value log | 19 scenarios, single copies | No violation in 402,509 operations |
| `e68894c`, cursors | 13 scenarios, 3 replicas | No violation in 327,230 operations |
| `135ff57` to `ebca0b2` | Four attempts | The first write got 503 `write_expired`: a wrapper hid the arrival clock, so every write failed once an origin was 5 s old. Fixed in `2fdb370` |
| `543a06d` | Address changes, 1 and 3 replicas | No violation in 4,554 cases of convergence. That defect was present, so this tests only reads |
| `2fdb370` | 20 distinct scenarios, below | No violation in 632,672 operations |

| Cases at `2fdb370` | Single copies, seed 3 | 3 replicas and TLS, seed 4 |
| --- | --- | --- |
| integrity; durability | 305,622; 49,024 | 323,662; 45,258 |
| freshness; no blind serving | 256,598; 16,302 | 278,404; 0 |
| causal order; consistent page; no resurrection | 262,086; 31,468; 180,824 | 287,829; 57,720; 234,552 |
| one refetch | 76,261 | 147,354 |
| convergence; no coordinator | 15,408; 22,628 | 18,999; 28,093 |
| conditional, repeated and late writes | 7,408; 4,850; 0 | 4,586; 2,817; 4 |
| watch order | 6,015 | 10,746 |
| foreign data; damage recovery; overload | 2; 1; 0 | 1; 4; 1 |
| Connected reads served | 99.989% | 99.925% |

Under overload, 53,595 of 119,107 reads got no answer, where a quick refusal is intended. The load generator shared the cores, and the audit
does not tell its own failures from the edge's, so it counts neither as a violation.

### Changes to tests since `43a08f9`

Diffs of test sources were read, long ones in part, and rewritten protocol tests were compared by name. None showed a relaxed seed or time limit.

| Change | Judgement |
| --- | --- |
| The tests of claims, `OverloadDetector`, `DeltaHistory` and `BatchThrottle` went with their mechanisms | The value log has tests for paused, crashed and leaving owners. The audit has no storm during a heal, which `BatchThrottle` was for |
| `PageProxyIT` accepts an aborted stream as well as a 502 for a truncated page | Wider; a truncated page still never counts as complete |
| `HotKeyRunTest` bounds a rarely read key's latency, no longer its bodies a second | Follows the new push default |
| `ReorderBufferTest` lost its test that 20 s of a full shard fit | No replacement was identified |
| A stalled commit is undone, and a commit that awaits its standby is not served | Stricter |

### Documented limits that remain

A page that joins several snapshots can show an effect without its cause. An application's `ETag` that ignores the body yields a stale 304. A PostgreSQL URL
is verified only with `sslmode=verify-full`, and an asynchronous standby that is not in the URL can be promoted unnoticed. Replication connections outlive the removal of their CA.

## The first complete runs of `make audit`

A model that had written none of the product ran every part on one machine. It wrote the second fix in `DeltaQueue` below. The target had never run to its end:
after a fresh build it found no test class and succeeded. It now fails unless a test ran.

| Finding | Evidence | Fix |
| --- | --- | --- |
| An edge refused one shard for good, with no fault. Its two threads each decided when to join the stream, and the late one joined on an older duplicate | A cluster with 3 replicas never became ready. A heap dump showed two received ticks, 110 s apart | `a943514` |
| The same after an accepted loss, because the cache defers its join while it drops the shard | 1,835 violations of convergence and no coordinator, on 2 of 9 edges | No older delta ends a deferred join |
| A single copy with a damaged table began a new epoch every second, and failed writes to intact keys | 77 violations of one refetch; a write without an answer for 60 s | `b91fa6c` |
| A handover that only spread leaders let the leases of a PostgreSQL shard lapse | 37 violations of convergence | `0e89dd7`, `3483bdb` |
| A leader that stepped down without a fault lost its last answers | One repeated fill in each of two runs | `472910a` |
| A staging directory made by copying a disk left production without a leader; an empty single copy answered 404 beside a shard that knew better; so did a deleted `store/` | Scripts against real processes | `b91fa6c` |

The first guess for the first row was the repair path, which was fine. The scenario `FLIPPED_BIT` now replaces a single copy's damaged table after 0.6 to 2.6 s, as an
operator must; before, the damage stayed for the rest of the run, where the checker expects no fault. The checker still counts a fill that an election without a recorded
fault repeats, although the promise permits an answer that is lost with its origin.

The flood of 30,000 misses a second is no overload for a warm edge, which served all 120,000 with a median of 21 to 619 ms in four runs. A cold edge on shared cores read
about 7,000 requests a second, so the backlog was in its sockets, and it fetched misses that had waited 5 to 10 s. The audit reports unanswered reads without failing on
them, because that depends on the machine. A version that did fail on them was tried and dropped.

| Change to a test | Judgement |
| --- | --- |
| `69ae37f`: thread priorities; waiting for a standby's database | As strict |
| `PageProxyIT`'s truncated page; `HotKeyRunTest`'s bound on bodies; `ReorderBufferTest`'s 20 s | Weaker. Replaced by two deterministic cases, a bound for each policy, and an 18 s gap in `DisseminationTest` |
| A live delta no longer overtakes a repair of its own shard | The test went with the mechanism; pacing bounds the wait to 150 ms |
| `SequencerTest` expects live leases 7.9 s into a stalled commit, not 11 s | The old assertion was the defect |

## The audit on separate machines

A model that wrote none of the product ran both audits at `7728ee8`. `make audit` passed on 6 cores: 560 s with replicas, 419 s with single copies, 86 s for addresses and
289 s for PostgreSQL. The first run of `candor-cli/fleet-audit` recorded 14.0 million operations, and **failed**. Its history and its counts of cases were not kept.

| Promise | Finding at `7728ee8` |
| --- | --- |
| integrity | Two empty replicas adopted the history of the third, whose directory came from another cluster |
| convergence | A shard took 14 to 17 s to resume after a power loss of all three replicas |
| commit order | 61 violations after an origin's wall clock stepped by a day. `docs/postgres.md` documented a fallback for that, but the promises did not |
| no resurrection | 2 violations, which match the defect that `ee59856` fixed |

The second run, at `a820953` with seed 1, had 13,309,235 operations and 123 faults, and **failed**. None of the first run's safety violations recurred.

| Finding at `a820953` | Explanation |
| --- | --- |
| 12 violations of convergence, in one of two power losses of all replicas | The shards served 17 to 19 s after their processes started, and 5 to 7.5 s after those listened. Both edges of one region then refused most reads of two shards for 3 s more, while the other regions served. The cause was not established |
| 86 snapshots broke commit order | All carried `Candor-Order: declared` during an origin's clock step, which the promises now exempt |
| An overloaded edge served no miss | A defect of the test: one origin machine was off, and each shard had a second fault |
| The fill logs of one origin machine were overwritten | A defect of the script, after an address swap. Part of the fills went unchecked |

A first version of the exemption split each marked snapshot into single reads, at any time. That would have let the product excuse itself, and dropped those snapshots from
consistent page. The audit now checks them against every other promise, and fails on a mark outside a scheduled step.

`8463172` moved the log replay before the opening of the client port, which was where the audit ended a restart. A restart now ends when any port listens, so the replay still counts against the 10 s.

`make audit` passed at `a820953`, and with seed 2 at `313afb3`. One run, at `29042c5`, reported two late writes. The replicas' logs show that the pause had ended after 4 s of its 17 s, just as the shell that had started the run exited: the
kernel sends SIGCONT to a process group that becomes orphaned. Run the audit in the foreground or under `setsid`.

A short run at `313afb3` repeated the power loss of all replicas four times, in 6,725,073 operations. It had no violation of a safety promise, and **9,919 of convergence**.
Its schedule restarted one origin machine with a clock a day ahead, so `fleet up` issued a certificate that was not yet valid, and that machine stayed out. Its fill times stayed
a day ahead too, which hid a recorded fault from the checker and gave 3 false violations of one refetch.

| Origin machines (4 cores each) | Refusals ended, after the last replica listened | After the processes started |
| --- | --- | --- |
| 3 | 7 s; 3 s | 19 s; 17 s |
| 2 | 10 s, with up to 9% refused for 3 s later on | 24 s |
| 2, with all three leaders on one | 29 s | 42 s |

In the last row, the shards served after 6 to 9 s. Then writes waited 4 to 6 s, and edges refused reads of every shard, at times most of them. The likely cause is that the outage's backlog of writes and
the compiler saturated the leaders' machine; no profile was taken.

### The result at `218e862`

The fleet audit **failed two liveness promises**, and no safety promise. `make audit` passed. Both used seed 1. Later commits, such as the takeover fix `64d5fbf`, were not audited.

The schedule and rate were those of the run at `a820953`, but **the origin machines had 8 cores instead of 4**, since `docs/sizing.md` prescribes 2 for each replica. So this run does not show
that the failures on 4 cores are fixed. It had 3 origin machines, 8 edges in 3 sites (2 cores each, but 8 for the one that swaps with an origin), 93 to 227 ms and 1% loss between sites, TLS and MTU 1,500.
The clients' machine had no delay to any node, and lost 14% of its CPU time to other virtual machines.

| Promise | Fleet: cases | Violations | `make audit`: cases | Violations |
| --- | --- | --- | --- | --- |
| Operations; fault records | 12,338,200; 123 | | 1,843,287; 147 | |
| integrity | 13,614,390 | 0 | 1,892,379 | 0 |
| durability | 1,911,559 | 0 | 290,677 | 0 |
| freshness | 11,761,619 | 0 | 1,622,218 | 0 |
| no blind serving | 218,431 | 0 | 43,682 | 0 |
| causal order | 12,372,631 | 0 | 1,666,111 | 0 |
| consistent page | 3,516,097 | 0 | 373,829 | 0 |
| commit order | 33,323 | 0 | 10,442 | 0 |
| no resurrection | 11,713,583 | 0 | 1,349,196 | 0 |
| one refetch | 3,866,895 | 0 | 572,809 | 0 |
| convergence | 3,087,260 | **1** | 103,559 | 0 |
| no coordinator | 297,458 | **3,452** | 102,884 | 0 |
| conditional; repeated; late writes | 6,780; 3,615; 24 | 0 | 32,778; 20,842; 16 | 0 |
| watch order | 182,628 | 0 | 51,021 | 0 |
| foreign data; damage recovery; overload | 4; 4; 5 | 0 | 3; 9; 2 | 0 |

The fleet served 99.422% of connected reads. Of 2,164 snapshots that were marked as exempt, all lay within a clock step, and 5 broke commit order.

| Violation | Evidence |
| --- | --- |
| no coordinator | Twice, a killed 2-core edge restarted into over 1,000 reads a second, and refused a part of them as `overloaded` until 15 and 17 s after it listened. Their warm-ups had served 686 and 628 requests, where the restarts of one edge in an earlier run served 1,586 to 3,339. The likely cause is a cold JVM without spare CPU; no profile was taken. They count under this promise because links were cut at the time. The checker prints only five violations, so this attribution rests on the refusals by second |
| convergence | The first of those edges refused one snapshot with `timeout` after 1.9 s, 25 s after the last fault. The cause is unknown |

After the two power losses of all replicas, refusals ended 2 and 6 s after the last replica listened, and 10 and 13 s after the processes started.

The fleet had kills, pauses, power losses, empty, old, full, slow and foreign disks, flipped bits, an address swap, clock steps, one-way cuts, a split region, a slow link and overload.
Torn logs ran only in `make audit`. Neither audit sends purges, HEAD, conditional GET or HTTP/2 requests, or a storm; `e39400d` changed how a page learns of a purge. Neither tests eviction.

| Change to a test from `7728ee8` to `218e862` | Judgement |
| --- | --- |
| `ValueLogTest` delays a request for 5 s, not 3 s | As strict: the delay must outlast the log's retention, which went from 2 to 4 s, and the assertions are the same |
| `ClusterLifecycleIT` expects no scratch node in the log | Follows the log, and still requires a warm-up that served requests |
| `MachineDriverTest` | Came and went with a reverted mechanism |
| The audit's exemption from commit order, and overload without a majority | Checked by a second model |
| All others | New cases, names or signatures. The checker did not change |

## Upgrades and earlier reproductions at `0edafabb`

A model that wrote none of the changes ran these checks on real processes, on 5 shared cores, with PostgreSQL 15 unless a version is named. It found no regression.

**Stores and backups.** `43a08f9`, `98f15d6`, `b14e640` and `d1d01d8` each wrote 2 single copies, and 1 shard of 3 replicas, with and without PostgreSQL.
Each data set had 682 HTTP keys (binary, empty, 1 MiB, overwritten and deleted), and up to 640 rows. Rows changed while the origins were stopped.

| Opened as | Runs | Keys compared | Failures |
| --- | --- | --- | --- |
| A directory of `cluster up`, with no step | 16 | 14,512 | 0 |
| An origin's directory, by the changelog's steps; after SIGKILL in the 8 runs without PostgreSQL | 16 | 14,752 | 0 |
| A backup | 16 | 14,752 | 0 |

Every body, content type and version was equal, except for the changed rows, and for higher versions in the partitioned tables of `b14e640` and `d1d01d8`, which are copied once.
Old versions worked in `Candor-After` and `If-Match`, and no slot was left unused. Only format 2 needed `store adopt`. Six of the 32 set-ups were repeated at `d8715b6d`, and passed.
No edge outlived a restore, so `accept-loss` was not exercised.

**The manuals.** The blocks of docs/deployment.md ran on 5 hosts, each a network and mount namespace: once for a new cluster, and once from 0.6.0's guide, followed by the upgrade.
`sysctl` and `systemctl` were omitted. The units' commands ran directly as `candor`, with smaller heaps and only the first JIT tier. All 200 keys kept their status and version.
The current Java client worked with both releases, and resumed a session of 0.6.0. The 0.6.0 client throws on every new version, as the changelog says; its `put` takes effect, and throws `OutcomeUnknownException`.

| Defect in the upgrade steps | Evidence |
| --- | --- |
| They added `cluster_id` while 0.6.0 still ran | Its `config check` exits with 2 on that setting. The units do not restart a node after that code |
| "A directory of `cluster up` needs no step" omitted PostgreSQL's requirements | A partitioned table answers 503 `row_withheld` without the event triggers |
| "Install the release" did not say to replace the directory | By reading: the guide's `tar` command would leave the old jars on the class path |

**The 64 reproductions of earlier losses, wrong answers and leaks.** 58 passed at once, none showed a violation, and 6 failed in their set-up. All 6 pass as adapted.

| Scripts | At 0.6.0 | Cause | Adaptation |
| --- | --- | --- | --- |
| 2 of a rolled-back savepoint | The same failure | PostgreSQL 17.4 is refused | That refusal passes |
| 2 of a promotion, 1 of an unreplicated commit | Pass | The listed standby replicates through a proxy, so it now counts as unlisted | Its name is also ignored, as the changelog says. The faults and assertions are the same |
| 1 of an unlisted standby's promotion | Pass | An unlisted standby now refuses the shard from the start | Only a refusal that names `ignored_standbys` passes without the scenario |

## The last check of 0.7.0

Models that wrote none of the changes ran these, with checkers other than the project's. The testers of each design found 16 bugs, mostly by reading; their journal files have them.

| Run | Cases | Result |
| --- | --- | --- |
| Five histories with 6 to 132 edges, under kills, pauses, partitions, one-way cuts and storms | Integrity and freshness 598,232; causal order and no resurrection 590,037; `Candor-After` 82,639; snapshots 272,121; no blind serving 5,982; one refetch 621,647; writes 20,706 | No violation of those. With 66 TLS edges on 4 cores, 526 reads failed without a 503, 522 of them timeouts in the first 8 s; 0.6.0 had 348 timeouts there |
| Replicas under 32 faults, at `03589633` | 50,134 reads and 5,431 writes | No violation |
| Pages under 25 faults, the same | 62,446 reads, and 31,520 writes and purges | No violation |
| PostgreSQL under 30 faults, the same | 7,745 commits, 19,051 reads and 12,688 snapshots; no case of a declared dependency | No violation |
| The project's simulator, at `801ab778` | 10,000 seeds with 52 million operations and 86,270 faults | No violation |

**Not tested:** `make audit`, a power loss that drops unsynced writes beside the new branch list, the starved leader's handover with PostgreSQL, a push interval of 100 ms under an independent checker, and macOS.
No history includes `519a4f3d`, which closes a handshake that spans a reload of the certificates.

**Weaker than 0.6.0,** though inside cases that it listed as known issues: a [published partition with the triggers off](postgres-event-trigger.md#independent-test), and a [host that leads to a second standby of the same name](postgres-hosts.md#independent-test).

`DisseminationTest.slowEdgesReceiveALongGapOnce` exceeds its byte limit for 3 of the seeds 1 to 12, but not for its own. Any change of a message's size can fail it.

## The last check of 0.8.0

A model that wrote none of the new designs read their commits as they landed, and ran these. Its own checkers judged the first five rows. Other work kept the machine's cores busy throughout.

| Run | Commit | Cases | Result |
| --- | --- | --- | --- |
| Four histories with 2 to 8 edges under 37 faults: evictions, three replicas, and cuts of over 10 s | `d10452a3` | 68,165 writes; integrity and freshness 1,459,893; causal order and no resurrection 1,449,833; `Candor-After` 274,298; snapshots 169,908; convergence 363,258 | No violation |
| PostgreSQL under 7 faults | `d10452a3` | 2,138 commits, 7,086 reads and 5,858 snapshots; no declared dependency | No violation |
| Pages under faults | `6ef9297d` | 18,559 reads, and 8,662 writes and purges | No violation |
| Collections, against SQL under DDL, large transactions and 11 faults; of stored keys under 5 faults | Before `9a1033be` | 32,738 answers; 3,877 snapshots and 685 watch events | No violation |
| A single copy under disk errors, kills and power losses that drop unsynced writes | `b54b663e` | 10,268 writes and 74,937 reads | No violation |
| `make audit-single-copies`, 56 faults | `a2cbf61a` | Integrity 789,060; durability 124,193; freshness 664,867; no blind serving 30,799; causal order 677,893; consistent page 112,461; no resurrection 483,349; one refetch 324,993; convergence 39,827; no coordinator 43,500 | No violation |
| `make audit-replicas`, 60 faults | `d10452a3` | Integrity 934,864; durability 127,890; freshness 806,974; no blind serving 10,775; causal order 831,758; consistent page 223,757; no resurrection 703,973; one refetch 298,684; convergence 55,627; no coordinator 46,103 | **Failed:** 134 refusals broke no coordinator. No other violation |
| The simulator, 2,250 seeds, 500 of them with aggregators | `d10452a3` | 11.7 million operations and 19,863 faults | One seed [served stale values](bugs/answer-cached-before-the-join.md) |
| The simulator, 4,500 other seeds, 1,000 of them `lag` | `8b995faa` with that fix | Integrity 26.2 million; durability 2.8 million; freshness 23.4 million; no blind serving 438,599; causal order 25.6 million; consistent page 5.4 million; no resurrection 21.3 million; one refetch 6.2 million; convergence 1.5 million; no coordinator 161,618; commit order 0 | No violation |

The five refusals that the checker printed began 10 s into the `OVERLOAD` scenario, whose flood was still being answered: its 503s took 6.4 s at the median.
The whole cluster shared 4 cores at nice 10. The run was not repeated, nor compared with 0.7.0, so the new [admission rule](read-admission.md) may be the cause.

| Defect, all fixed before the release | Found by |
| --- | --- |
| An answer before the join stayed cached | One seed. The reading of that commit had missed it |
| A watch could [splice a stored value](bugs/stored-value-was-spliced.md) | Reading |
| On a host with 10 edges, 7 with good links refused reads for as long as the other 3 were late | Reading, then a simulated sweep of link faults between hosts |
| A host 1.2 s from the others refused misses for 15 to over 30 s, instead of 7 | That sweep |

| Test | Weaker than in 0.7.0 |
| --- | --- |
| `BlockedUdpTest` | Datagrams before the fallback to TCP may be lost |
| The concurrency tests | Each run preempts one task once. Lincheck could switch more often, but had come to explore only 3 interleavings |
| `ReadQueueTest` | Deleted with its limiter. HTTP/2 misses now get `timeout` under overload, not a prompt `overloaded` |

`PackedRegionTest`, which is new, kept its absolute limits when its hosts shrank from 32 edges to 16.

**Not tested:** 10,000 seeds; the audits of addresses, PostgreSQL and restarts; real processes after `d10452a3`; aggregators on real processes with over 3 shards; pages and watches across a rejoin on real processes;
and the start of a single copy that has both a damaged table and unflushed commits.

The `OVERLOAD` scenario of `make audit-replicas` was then run alone on 16 idle cores, once each. Neither 0.7.0 nor `d8df1d8e` had a violation; they answered 13,484 and 106,623 of the flood's reads.
That does not explain the refusals on 4 busy cores, which stay open.

On `aa7be73c`, the release, 10,000 simulator seeds with 52.6 million operations passed, and so did all five parts of `make audit`. The failure of `audit-replicas` at `d10452a3`, with 134 refusals on 4 busy cores, is still unexplained.

## The check of collections

A model that wrote none of the collections' code reproduced and fixed their [possible leak](bugs/opened-route-served-the-former-collection.md), and [extended the checker](collections.md#the-checker). All nodes, PostgreSQL 15 and the clients shared 2 cores.

| Promise | `make audit-collections` at `bf0b1960`: cases | Violations |
| --- | --- | --- |
| Reads; writes and transactions; faults | 30,575; 10,618; 15 scenarios, each after two copies or large transactions | |
| integrity | 117,631 | 0 |
| durability | 2,031 | 0 |
| freshness | 97,361 | 0 |
| no blind serving | 406 | 0 |
| causal order | 73,862 | 0 |
| consistent page | 71,439 | 0 |
| commit order | 15,860 | 0 |
| no resurrection | 78,017 | 0 |
| convergence | 803 | 0 |
| watch order; splices applied | 11,016; 3,029 | 0 |

It has no case of one refetch or no coordinator, no page with a collection as its input, no database crash, and no change of a definition by the settings.

The short form then passed with the seeds 1 to 5, the last four at `46114881`, with 34,772 cases of integrity in all.
As a control, it ran once with two mutations. One ignored a change of the last member within a `limit`, and the other the replacement of a stored member. It reported 395 violations, with examples of each.

Four fixes of 0.8.0 had had no second reader. Reading them found no defect.

| Fix | What was checked |
| --- | --- |
| `ab38b54f`, no answer is cached before the join | The three other callers of `EntryStore.install`. Answers, log records and copies pass `acceptPosition`, which refuses before the join. A page's validation installs only under a live lease |
| `1c156468`, the content type of collections is reserved | PUT and both parsers of batches share the check. A value that an earlier release stored with that type could still be spliced; edges now splice only a type with a definition |
| `903cbf70`, no DELETE of a collection | A repeat with an `Idempotency-Key` is answered before the check, so the delete of a hidden value does not turn into a 409 |
| `20a06103`, a row's collections count toward a write's size | The weight is added once for each key, and recomputed after a TRUNCATE. The audit's large transactions and TRUNCATEs take that path |

## The first landings after 0.8.0

The same model read the changes to the stream, fills, pages, status and the store up to `67690a94`, and their changed tests, and found no wrong answer and no weakened test. It did not read the benchmarks, the new example, or the code that builds the status report.
Checkers other than the project's judged these runs at `46114881`, on 2 cores.

| Run | Cases | Result |
| --- | --- | --- |
| 8 edges and 3 shards, under 7 kills, pauses, cuts and losses | 9,707 writes; integrity and freshness 144,409; causal order and no resurrection 143,500; `Candor-After` 30,450; snapshots 14,002; 27,060 reads served after convergence | No violation |
| Pages under faults | 10,551 reads, and 4,310 writes and purges | No violation |
| Prefix purges on 3 edges and 3 shards without faults: strict and `ttl` routes, escaped paths, renders in progress, and 11 overflows of the list of 256 | 45 purges; freshness 4,810; `Candor-After` 1,908 | No violation |

**Not tested:** `ttl` routes without a lease, the handover of pages, ranges of large pages, edges that share threads, and any change of a shard's replicas.

## The last check of 0.9.0

A second model, which wrote none of the features, read the changes of replicas and of pages closely, and the safety-critical parts of those to the stream, the read loops and the store.
Checkers other than the project's judged these runs. Each ran once, on 2 cores that it often shared with a build, so each has few faults.

| Run | Commit | Cases | Result |
| --- | --- | --- | --- |
| 3 to 5 replicas: 6 additions and 5 removals under 11 faults, with an old disk, an empty one and removed replicas that return | Just before `dd6acfd1` | 8,822 writes; integrity and freshness 144,948; causal order and no resurrection 143,981; `Candor-After` 35,757; snapshots 24,500; convergence 4,927 | No violation |
| A PostgreSQL shard, from a single copy: 8 additions and 5 removals under 9 faults, 3 with old disks | The same | Durability 5,478; integrity, freshness, consistent page, commit order and no resurrection 4,401; convergence 287 | No violation |
| A former single copy on its old disk, beside two replicas | The same | With its host's memory, it rejoined and kept 212 of 212 writes. After a reboot, with an edge running, it refused all 250 | No violation |
| From a single copy: 4 additions and 3 removals under 7 faults | `f1993470` | 4,782 writes; integrity and freshness 100,002; causal order and no resurrection 99,437; `Candor-After` 23,442; snapshots 13,915; convergence 6,184 | None at edges. The checker failed the run for one origin read without an answer; two of its listed origins had never been started |
| 24 edges in 4 processes, with batches of up to 4,000 keys, under 3 pauses and 2 kills of a leader | `2381e29a` | 2,816 writes; integrity and freshness 113,918; causal order and no resurrection 113,287; `Candor-After` 17,500; snapshots 7,961; convergence 41,874 | No violation |
| 4 edges and 2 shards of 3 replicas, under 5 faults | `717fb190` | 4,563 writes; integrity and freshness 125,731; causal order and no resurrection 124,735; `Candor-After` 26,512; snapshots 14,723; convergence 17,503 | No violation |
| Static pages on 3 edges, twice, under 635 purges and 9 kills, stops and pauses | `2381e29a`, `717fb190` | Exact bodies 4,748 and ranges 3,869; `If-Range` 866; freshness 4,320 strict and 4,034 `ttl`; `Candor-After` 1,402; own user 2,809; expiry 949; one request for an unstorable range 297; compressed values 739 | No violation |
| 100 clients at a time that read nothing of 7 MB bodies, on a heap of 256 MiB, twice | `2381e29a` | 600 requests | 24 got 503. No heap error, and small pages were served |

The exchange example traded, refused malformed orders, opened in a cut-off region and recovered. While an audit shared its 2 cores, its first request took over 8 s and orders got 503.

| Defect, all fixed before the release | Found by |
| --- | --- |
| A `ttl` page [outlived its purge](bugs/ttl-page-outlived-its-purge.md) in two ways, and failed a connected edge in a third | Reading. Only unit tests show them |
| An old list [confirmed the removal of a member](bugs/removal-was-confirmed-by-an-old-set.md) | A first run of replica changes, which then ended by an error in its script, without a verdict |
| The checker's exemption of the index 0 also passed a stored value that had lost its tag | Reading |

The model that found them also fixed them, and the fixes have had no second reader. No simulator scenario has `ttl` pages.

| Test | Weaker or changed since 0.8.0 |
| --- | --- |
| The checker | A 404 or a `Candor-After` with the index 0 still needs no tag |
| `LoopPacerTest`, `PushIntervalTest`, `TreePositionTest` | Their limits follow new designs: a poll each 1 ms, the longest interval at 51 ms of lateness instead of 5, and 11 children instead of 6 |
| `HotKeyRunTest` | Its storm reads 20 keys, since only distinct keys raise the push budget now. Its assertions are unchanged |
| `WholeFrameTest`, `AuditorIT`, both new | The first allows more frames on the fast path. The second no longer asserts the slowest edge |

The other changed tests keep their assertions, or replace those of a deliberately changed behavior: sampled status, and replicas that followed the settings. `deadReplicaIsReplacedAtAnotherAddress`, which replaces a deleted test, was not read.

**Still broken:** a disk from a time with one voter can lead again after a reboot, if no edge, shard or replica reaches it ([by design](replica-changes.md); not run).
The reference benchmark's storms [violate convergence](../docs/performance.md) at `37c6cb53`, and did not at `99084402`; this check did not investigate that.

**Not tested:** a crash at each chosen step of a replica change, since the faults fell at random times; changes with TLS, partitions or power losses; killed or partitioned processes of many edges;
the handover of pages across a change of upstream or on a `jwt` route; `ttl` routes in a long partition under an independent checker; the example's page in a browser; one refetch and no blind serving; and `make audit` and simulator seeds.

## The last check of 0.10.0

A model that wrote none of the product read each change to the product since 0.9.0, and the five last commits of 0.9.0 that had had no second reader. It found no defect.
It then ran 17 checks on real processes at `2e093e10`, with checkers other than the project's. Each ran once, on 2 or 3 cores of a machine with a load average near 85. **None found a violation.**

Eight histories of stored keys had 519,403 reads, 23,950 writes and 48 faults: kills, stops, pauses, partitions, one-way cuts, delays and storms.
They include replicas that move with TLS during partitions, a single copy that moves, processes of 4 edges that are killed and partitioned, 80 edges in storms, and a partial rolling upgrade from 0.9.0.

| Promise | Cases |
| --- | --- |
| integrity; freshness | 1,010,533 each |
| durability | Each written key, read at each edge after the last fault; 32,988 pairs of writes in order |
| no blind serving | 10,409 |
| causal order; no resurrection | 1,000,572 each; 140,764 with `Candor-After` |
| consistent page | 621,902 inputs of snapshots and collections |
| convergence; no coordinator | 51,266 reads over 10 s after a fault; 3,234 over 10 s into one |
| one refetch | 247,687 bodies, of which 10 repeated near a fault; 2,978 requests without a fault |
| refused, conditional and repeated writes | 1,997; 4,274; 1,903 |
| A collection equals its members | 54,975 |
| watches | Order 13,968, with 9,009 `changes` events and 1,946 splices; true heartbeats 54,103 |

| Other run | Cases |
| --- | --- |
| Pages, twice, under 8 faults with partitions of 40 s | Freshness 24,245; order on one edge 24,290; consistent page 16,782; `Candor-After` 4,768; no blind serving 9,107; own user 2,107; convergence 2,663 |
| `ttl` routes in those runs | Served while cut off 2,757; expiry 2,078; freshness with leases 6,297 |
| 105 prefix purges in those runs | Freshness of their pages: 1,318 strict and 2,126 `ttl` |
| Blue-green changes of `upstream`, by 7 reloads and 5 restarts that hand pages over | Present upstream 11,603; own user on a `jwt` route 5,114; no token 1,723 |
| PostgreSQL against SQL, three times, with 5,879 commits, DDL, 47 TRUNCATEs and 24 faults | 25,250 served reads and snapshots, with 24,164 answers of collections or their rows; commit order across shards 11,450 |
| Killed origins of 0.6.0 (3 replicas) and 0.9.0 (single copies), opened twice by this release | 2,111 keys with their versions, 3,600 rows and 160 repeated writes, a third of the rows before the upgrade; no table was copied |
| A former single copy on its old disk and settings, after 1, 9 and 40 s | It refused all 993 reads and 993 writes |

The PostgreSQL runs check liveness only at their end, and their edges refused 40% of the reads, during faults, copies and a lack of CPU time.
At `e9823507`, one shard of 3 replicas on 3 cores refused 0.2% without faults and 0.5% while its leader moved twice, all as `row_withheld` during large transactions.
The histories' checker rejected each of four kinds of falsified record. The other checkers had no such control.

**Mutations.** 67 of those in [mutations.md](mutations.md) were written again from their descriptions, and 10 were added for `ttl` pages, truncations, parsed key sets, the applied vector and listed columns.
At `fca5fb0d`, which has the same code, each failed a unit test. The others were not run, among them those of aggregators and most of the write path and of replica changes.

One check was stricter than the promise, and failed twice on 0.9.0. An edge had just rejoined after 16 s, and was cut off again while a read of a purged `ttl` page waited. It served the page once its lease had lapsed, as the docs permit.
The check now needs a served snapshot both before and after such a read.

| Test | Judgement |
| --- | --- |
| `removalOfAWrittenPartitionCopiesOnlyItsTable` | Weaker. The origin now reads the partition's first write before the removal, because an earlier removal copies similar tables again. That is the cost of a fixed wrong answer |
| `PostgresCollectionsIT` | It no longer requires a copy after a large TRUNCATE, which needs none |
| `deadReplicaIsReplacedAtAnotherAddress` | Its last read needs the new replica's vote. It compares one of its 40 keys |

**Still broken:** the README's known issues. A disk from a time with one voter also still leads if its settings are as old and no node reaches it; the promises list that as a limit of a single copy.

**Not tested:** power losses that drop unsynced writes, clock steps, HTTP/2, aggregators and separate machines; a crash at each chosen step of a replica change or of the store's migration; a migration from formats before 0.6.0's.
The fixes for listed columns, for a partition's first write and for a standby's twin were read, and not run on real processes. No metric shows whether the gateways merged rows in the run with 80 edges.
`make audit` and the simulator's seeds are not part of this check.

### The project's own checks

These ran once each on `2e093e10`, beside the runs above.

| Check | Result |
| --- | --- |
| The seven targets of `make audit`, on 7 cores each | Passed |
| 10,000 simulator seeds, with 52.6 million operations and 86,276 faults | No violation |
| `make demo` from a fresh clone, and the README's example from the release archive | Passed |
| 64 scripts that reproduce earlier losses, wrong answers and leaks | Passed. Their set-up was adapted to cluster IDs, `store init` and the refusals at a start: of PostgreSQL 17.4, of empty replicas and of an unlisted standby |
| 12 scripts of problems that other caches' users reported | 11 passed. The one for compressed hits failed its set-up, which needs 99% of its values cached: this release had 98.6% and 99.1% in two more runs, and 0.9.0 had 99.0% to 99.3%. Its own check held in the second |
| Settings and batches in 45 other encodings and layouts, on 0.9.0 | Each read like the clean file, or was refused with its cause |

**Also still broken:** [hits are probably slower](../docs/performance.md#reads) than in 0.6.0, for an unknown reason. The assumption on standbys is wider than the cases that are proven undetectable; counting inactive replication slots is untried.
[The known issues](../docs/known-issues.md) list the refusals, and [the ladder](ladder.md#what-stands-in-the-way-1) what stops larger fleets.
