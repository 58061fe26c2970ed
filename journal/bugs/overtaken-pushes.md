# Snapshots timed out where the stream overtook the pushes

**Found by** a steady run on a fleet of 30 regions. In the three regions 219 ms from the origins, about 1% of the snapshots of hot keys got `timeout`.

**Cause.** A push proves its version current only through its own tick, and the owner's stream extends that while the record is open. A push that arrived after its key's next delta was never opened,
so it covered one tick, although the receipts showed when the key had changed. A snapshot at a tick between two such versions had to ask the leader. An answer omits the versions in transit and
the held ones after the requested tick, and a key has one request at a time. Each round trip thus confirmed one version at most, and the other snapshots of the key queued until they were stale.

The stream stays ahead of the value log when a gateway's detour is faster than the direct path: the detour then never ends, and the log keeps the direct path. The round trip has no threshold.
On the fleet, the three regions received 200 to 300 more remote stream packets a second than the usual 800, which is two or three detours. One region at 200 ms received 100 more, and had a snapshot p99 of 503 ms.
We infer that the fleet's links between edge sites were faster than those through the origins' site; we did not measure them.

**Fix.** An owner records an overtaken version from the leader as current until the first receipt that names its key, as if it had arrived before those deltas (`ShardStream.findUnchangedThrough`).
Filtered, missed and expired receipts prove nothing. No message changed.

**Measurement.** Simulated, one run each: a region of two edges 219 ms from 4 shards, with a detour of 64 ms, 15,600 Zipf writes a second over 5 million keys, and 25 snapshots a second of 3 hot keys.
Packet loss was set to 1%. The fleet run was not repeated.

| Build | Snapshots refused | p50, ms | p99, ms |
| --- | --- | --- | --- |
| 0.10.0 | 7 of 404 | 518 | 1,807 |
| 0.11.0 | 9 of 431 | 518 | 1,807 |
| Before the fix | 17 of 446 | 559 | 1,811 |
| With it | 0 of 400 | 70 | 90 |

Without a faster detour, none of about 1,000 was refused in any of six runs at 200 to 260 ms with 1% or 5% loss.

**Tests.** `EarlyStreamSnapshotTest` had 331 refusals without the fix. `RecentDeltasTest` compares the new lookup with a model. Counting the delta that names the key as unchanged fails 48 of 60 simulator seeds.

**Cost.** One more search of the receipts for each overtaken version from the leader, through the same groups. Its CPU time was not measured.

**What remains.** While the stream is ahead, a read of a key that has just changed waits for its push, which is the 70 ms above. After 40 ms the owner also requests that version.
