# Watches showed old snapshots as fresh

Found by a model that tested the clients, the example and the load balancers and wrote none of the code.

**Symptom.** Prices 13 to 60 s old appeared without a warning: with a slow Java listener or browser handler, on a slow link behind a load balancer, and in a browser whose edge was paused. The example also never reconnected after a 503.

**Cause.** Only the edge's own socket skipped snapshots; every later buffer queued them. No event had a time, and the only heartbeat was a comment, which `EventSource` hides.

**Fix.** A `heartbeat` event follows each snapshot and renews it. It names the snapshot's freshness stamp, counted from the start of the response. The Java client, the documented script and the example show a snapshot only until 1 s after that stamp, and then reconnect, which drops any backlog. The Java client also drains its stream apart from the listener.

The client maps the edge's count to its own clock by the connection's fastest message, and allows that at most 1 s. Counting from the request would be exact, but would include the handshakes, so a distant client would never see a fresh snapshot. Clock drift ends in a reconnection, which starts a new count.

The load balancers' settings are unchanged. Send buffers of 64 KiB only cut the delay on a 512 kbit/s link from 17 s to under 6 s, and would limit every other response.

**Test.** `WatchStateTest`, `WatchTest`, `WatchLoopTest` and `BrowserClientIT.portfolioPageUpdatesAndTurnsStaleInAPartitionOrPause`.

**Cost.** One more write of about 50 bytes per snapshot. With a lease over 100 ms old, heartbeats are more frequent: 3 a second at 300 ms, and 20 at most. A Java client that needs over about 1.4 s to connect, or a browser that needs over 1 s, reports stale. Scripts that ignore `heartbeat` keep working, without the check.
