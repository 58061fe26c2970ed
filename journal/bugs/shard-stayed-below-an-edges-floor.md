# Edges refused a healthy shard whose ticks were below their floor

**Found by** a model that checked clients' histories and wrote none of the code.

**How it showed.** One shard ran alone with a clock an hour ahead, and stopped. The region's gateways restarted, and another shard returned. The other edges answered 503 `timeout` for it, with live leases.

**Cause.** A shard below an edge's floor is refused until its clock jumps. Only an origin's subscribers reported their highest tick, and the restarted gateways had never seen it.

**Fix.** An edge that has a live lease of a shard over 1,000 ticks below its floor sends `SeenPosition` to that shard's origins itself.

**Test.** `OutageReadTest.everyEdgeServesAShardThatStartsBelowItsFloor`.

**Cost.** Up to two datagrams a second from such an edge to each replica, until the ticks have jumped. An edge that reaches no origin of that shard still depends on another edge with the same floor.
