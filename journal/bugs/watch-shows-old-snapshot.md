# Watches showed old snapshots as fresh

Found by a model that tested the clients, the example and the load balancers and wrote none of the code. Open for an edge's oscillator that is over 0.1% faster than the client's clock.

**Symptom.** Prices 13 to 60 s old appeared without a warning: with a slow Java listener or browser handler, on a slow link behind a load balancer, and in a browser whose edge was paused. The example also never reconnected after a 503. After the first fix, a Java watch behind a one-way delay of 270 ms still showed a value for 1,185 ms after its replacement.

**Cause.** Only the edge's own socket skipped snapshots; every later buffer queued them. No event had a time, and the only heartbeat was a comment, which `EventSource` hides. The first fix mapped the edge's time to the client's by the fastest message, which omits that message's delay.

**Fix.** A `heartbeat` event follows each snapshot and renews it. It names the snapshot's freshness stamp, counted from the start of the response. The Java client, the documented script and the example show a snapshot only until 1 s after that stamp, and then reconnect, which drops any backlog.

- They count from the sending of the request, which precedes the response. The same run now shows 898 ms.
- Handshakes do not count. The script opens its connection with a HEAD. The Java client notes when the HTTP client asks for the body's length, which it must do before it sends the head.
- They count on the wall clock, without the backward steps that the monotonic clock reveals, so events that waited through a suspend are old.
- They allow 0.1% for drift, and so replace the stream every 60 s, without a gap or an older version. The Java client opens the successor on another thread: a tester showed that a slow token supplier otherwise delayed `onStale`.
- The count is on the edge's monotonic clock. It was on the lease clock, which jumps 7 s at a step of the wall clock, and clients then forgot the lease's age, as they did with a fast clock. A model that tested the watches found that independently: 1.48 s, now 0.87 s.
- A watch that does not declare the check is paced at 32 KiB/s. A 4 KB value that changes 30 times a second then arrives at most 0.1 s after its replacement on a 512 kbit/s link behind nginx or HAProxy, where it took 15 s. A watcher that has skipped a snapshot gets `stale` when its own expires; a tester showed 1.2 s when it waited for its group's.

**What has no fix.** A client that handles only `snapshot` and `stale` changes its display only when bytes arrive. Whatever an edge sends, the link can be cut or the edge paused just after a `snapshot` event, which then stays displayed. No edge can recall or overtake bytes in a proxy either, so no behaviour of the edge bounds the age, with any clocks. Pacing only moves the limit, to links below 256 kbit/s or larger snapshots; an edge whose lease is 500 ms old has no time left for it. The one acknowledgement that such a client gives is its reconnection, but ending the stream after each snapshot would show a warning between any two, and end clients that do not reconnect. Send buffers of 64 KiB in the load balancers left almost 6 s, and would limit every other response.

**A fast clock at the edge.** The promises allow 8.3%, and the clients 0.1%. Take one run with a right clock and a constant delay, and another with a clock 8.3% fast and a delay that grows by 77 ms a second. A client receives the same bytes at the same times in both. It must show the first, so it shows the second, unless it adds 77 ms to the age for each second since its last round trip to that edge. A right client therefore needs such a round trip every few seconds.

A request beside the stream does not provide it, because a load balancer may choose another edge, and ticks, which all edges share, can jump. That leaves a new stream. We tried an allowance of 7.7% and a new stream every 3 s in the Java client. The test passed, but healthy watches of an unchanged value failed, in 30 s on real processes:

| Value, link and round trip | `onStale`, today and then | Bytes, today and then |
| --- | --- | --- |
| 100 B, 20 ms | 0, 0 | 9 KB, 15 KB |
| 100 B, 500 ms | 0, 10 | 9 KB, 14 KB |
| 200 KB, 1 Mbit/s, 100 ms | 0, 0 | 0.2 MB, 2.0 MB |
| 1 MB, 2 Mbit/s, 100 ms | 0, 3 | 1.0 MB, 8.5 MB |

Each renewal also took a new connection, which for 10,000 watchers would be 3,300 a second. We did not keep it. The wrong answer needs the fast clock together with a delay, and its error is at most that delay, since no heartbeat arrives before its `sent_at_ms`.

A nonce that a heartbeat echoes would give that round trip without a new stream, but must travel on the stream's own connection to reach its edge. Browsers and Node.js offer that only as a WebSocket, a second transport for the edge and all three clients. It was not built.

**Slewing.** An oscillator is rarely 0.1% off, but NTP slews the monotonic clock by up to 8.3%. The count is therefore on `CLOCK_MONOTONIC_RAW`, which has the same number on Linux and macOS; only Linux was run. A slowed clock also understated the age of a stamp, so the age is divided by 0.917. `WatchClockIT` runs an edge under libfaketime at 8% fast, and failed before. It stands in for NTP, whose slew would reach the whole machine.
A reading takes about 40 ns in place of 27. The first takes 95 ms, so an edge makes it at its start. A lease that is 300 ms old leaves a client 27 ms less. 52 lines were added and 6 removed.

A client whose own clock is slewed slow has the same error. The Java client keeps its clocks: a native call in a library makes Java 25 print a warning unless each application enables native access, and Windows has no such call. A browser cannot make it at all.

**Test.** `WatchStateTest`, `WatchTest`, `EdgeWatchTest`, `WatchLoopTest`, `WatchScriptIT` and `BrowserClientIT.portfolioPageUpdatesAndTurnsStaleInAPartitionOrPause`. Expected to fail: `WatchStateTest.fastClockOfTheEdgeDoesNotHideAGrowingDelay`.

**Cost.** One more write of about 70 bytes per snapshot, and 4 heartbeats a second in place of 2; 6 with a lease 300 ms old, and 20 at most. One more request and snapshot a minute, with a second connection for that moment. A client whose round trip exceeds two thirds of what the lease leaves of 1 s reports stale. A client without `checks_age` gets fewer snapshots above 32 KiB/s, each up to 500 ms later.

## A watch without the check is refused

A model that wrote none of the code ran a plain `EventSource` in Chromium. It showed prices 15 s old at a paused edge, and 10 s old with a handler of 100 ms and no fault.

Since no edge can bound that, a GET or POST without `checks_age` now gets 400 `unchecked_age`, and the pacing is deleted. A HEAD, with which the clients open their connection, needs no such parameter. The parameter is the client's own claim: one that sends it and ignores heartbeats is as stale as before. Renaming the events would have hidden them from that client, but also from every right one.

`WatchLoopTest.clientThatChecksNoAgeIsRefused` replaces the expected failure and the test of pacing. `watcherThatSkippedASnapshotIsStaleWhenItsOwnExpires` made its watcher skip by pacing; it now fills the socket, and accepts only `stale`. The cost is an upgrade step for plain clients.

## Independent test

The tester is a model that wrote none of the change, and used real processes.

An edge's clocks ran 8% fast and 8% slow under libfaketime, twice each. In 172 heartbeats, `sent_at_ms` never exceeded the real time, and moved by at most 3 ms against it in 10 s. After the origin was paused, no `current_at_ms` lay after the pause.

## Independent test of the refusal

The tester is a model that wrote none of the change, and used real processes. The script of a slow link behind a load balancer relied on pacing. With only `checks_age` added, its client claims a check that it does not make, and receives snapshots 17 s old. Its replacement requires the refusal without the parameter, makes the check, and allows 1 s in place of 5 s. It showed none later than 0.9 s behind nginx or HAProxy, and reconnected about 20 times in 30 s.
