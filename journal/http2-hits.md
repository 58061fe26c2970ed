# HTTP/2 hits

**The problem.** A small hit took 36 us of CPU over HTTP/2 and 13 us over HTTP/1.1, both with TLS, and a page 48 us. nginx took 17 us (one run). Browsers use HTTP/2.
Netty gives each stream a channel with a pipeline and a timer, and converts the fields twice. The profile was flat, so no small change could help.

**The roofline** is the hit over HTTP/1.1, which has the same two system calls and the same TLS record, plus HPACK.

## The design

`Http2DirectHits` sits before Netty's multiplexer, and holds back the event that would create a stream's channel.

| Choice | Why |
| --- | --- |
| The fields are written as an HTTP/1.1 head, and `DirectRequest` parses that | There is one parser, and every handler's direct path serves both versions. A carriage return, a colon in a name, or a leading space sends the request to an exchange. |
| The response's head is split into fields for Netty's HPACK encoder | Literal fields would skip its table, but would send the whole head each time, and miss the update that a smaller table requires. |
| The stream closes before its frames are written, and the connection's window is debited | The multiplexer dereferences the channel of every open stream at a GOAWAY or a change of writability, so no stream may stay open without one. |
| Both windows must hold the largest direct response, 72 KiB | The size is known only after the handler has counted and logged the hit. A client that keeps the default window of 65,535 bytes therefore gains nothing. |
| No direct response starts while the socket is unwritable | A client that does not read holds what it would over HTTP/1.1, and has the same timeout. |
| A snapshot is read at once if each key is a hit | The read rule decides, as for any snapshot. A read that it does not answer at once is discarded, and an exchange repeats it. |

## Each change by itself

The edge had one core of a machine with a load of about 25 on 32 cores. `h2load` had 16 connections, and the builds alternated in rounds of 1 s. These are CPU times in us, without the compilers.

| Change | Request of 150 B | Before | After |
| --- | --- | --- | --- |
| Direct hits, three rounds | GET | 36 (30 to 41) | 20 (17 to 23) |
| | Page | 48 (44 to 51) | 23 (20 to 27) |
| Direct snapshots, four rounds | Snapshot of two | 41 (35 to 56) | 30 (21 to 35) |

Three alternating runs of `interfaces.py`, at a load of about 45:

| Request | 0.10.0, HTTP/1.1 | `ca163b11` | 0.10.0, HTTP/2 | `ca163b11` |
| --- | --- | --- | --- | --- |
| GET of 150 B | 17, 19, 16 | 18, 16, 16 | 33, 34, 34 | 23, 22, 24 |
| Page of 150 B | 19, 18, 17 | 16, 16, 17 | 37, 44, 38 | 24, 22, 22 |
| Snapshot of two | 24, 22, 23 | 21, 20, 21 | 45, 44, 36 | 31, 26, 28 |
| GET of 200 KB | 141, 165, 124 | 141, 153, 134 | 219, 237, 170 | 198, 199, 176 |
| Page of 200 KB | 161, 187, 147 | 128, 151, 128 | 260, 237, 195 | 192, 219, 172 |
| Snapshot of two | 1,335, 1,366, 1,281 | 310, 286, 279 | 1,475, 1,487, 1,298 | 344, 364, 314 |

Nothing changed for large GETs and pages, so their differences are noise. nginx took 171 and 209 us for that page (one run).

## What remains

A hit still costs 6 us more than over HTTP/1.1. Writing the HEADERS frame is 5% of it, splitting the head 3%, decoding the request's fields 3% and closing Netty's stream 4%.

Misses, bodies above 64 KiB and CORS requests still get a channel. A deferred response belongs to an HTTP/1.1 connection's queue and admission, which streams do not share.

## A mistake in measuring

`h2load -m10 -D1` once kept sending for ten minutes, against 0.11.0, which answered throughout. Several streams on one connection were therefore not timed.

## Independent test

The tester is a model that wrote none of the change, and used real processes. It sent 551 requests both ways, with a stream window of 16,000 bytes to force an exchange: 19 keys, pages and snapshots, each with 29 sets of credentials, cookies, origins, conditions or malformed fields. Status, fields other than `Date` and `Age`, and bodies were equal. 1,800 streams of 0 to 200,000 bytes shared one connection window without exceeding it. One second after the origin was paused, a cached key, snapshot and page were refused.
