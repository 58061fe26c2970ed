# Review of the code's structure

A model that had not written the code reviewed it. It read the commands, configuration, admin port, security, access rules,
origin and page servers, the read rule, and parts of the client, checker, simulator and load generator.
A second such model read dissemination, repair, fills and transport. The rest, including the PostgreSQL source, was only
scanned: for repeated lines, similar methods, unreferenced members, unused dependencies, tests without assertions, and every
word used in a name.

## Changed

| Finding | Change |
| --- | --- |
| Token files were parsed in eight places, by three rules | `CredentialFiles`. A file without a token is now an error in every command |
| Six classes built gauges or counters by hand | `Meters` |
| Two trust managers, two resource stacks, two loopback checks, three loops over broadcast overrides, three role labels | One of each |
| Five tests repeated the round trip through the codec | `WireCopies` |
| One unused dependency and one unused method | Removed |
| Dissemination described unsent ticks as a debt | They are a backlog |
| `LocalShard` both connected a node to its threads and worded its errors | `ShardProblems` |
| `Subscriber` also held each shard's repair state | `Subscription` |
| An edge built its answers with the origin's responder | `Fill.createFills` |
| Five decoders repeated the range of a shard number | `Topology.decodeShard` |
| `bench nats` repeated four flags of the scenarios | `LoadOptions` |
| One simulation had a top-level command | `simulate overlay` |

The changes to fills and dissemination left the report of `candor simulate --seeds 200` identical.

No file had more than 500 lines. The scan found no test without an assertion, and no upper bound on a measured duration.
The defects found in rolling restarts are in [startup-and-gc.md](startup-and-gc.md#warm-up).

## A native crash with io_uring

`HttpServerTest` once aborted its JVM with glibc's `unaligned tcache chunk detected`. Repeated on io_uring, it did so within 11 passes in
4 of 4 JVMs; on epoll, never in 100 s. With one io_uring loop that is never shut down, 4 of 4 JVMs completed 60 passes.
So creating or shutting down a loop corrupts the heap, and serving does not. The unconfirmed guess is that the kernel completes
a read into memory that Netty has freed. The tests now share one loop. The defect itself remains, and `http.io_uring` stays off.

## Left as it is

- **Five simulations** share one scheduler and network. `simulate overlay` and `simulate window` each have a synthetic origin.
  Merging them would change what every recorded seed produces.
- **Four launchers** build node arguments: `cluster up`, `fleet up`, `bench stream` and `bench serving`. The first three share the
  supervisor. The last pins processes to cores and starts other servers, and has its own certificates.
- **`cluster.json` has two readers**, `ClusterManifest` and the load generator's `Cluster`, which also describes fleets.
- **Three range checks** for options differ in their messages, and the simulator cannot depend on the server's.
- **Four JWT signers** in tests and benchmarks are spread over three modules.
- **The checker repeats logic of the core** by design.
- **`Stripe`** decides promotion, schedules long gaps and sends probes. All three read its position and its upstreams.
- **The transport's "tick"** is its maintenance interval of 250 ms, and has no relation to a shard's tick.
