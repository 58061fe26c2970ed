# A node that missed a reload left a closed route open

The project's own documents recorded this limit.

**Symptom.** A node that never got SIGHUP, or could not parse its `routes`, served a route that the others had made private, for ever.

**Cause.** Nodes exchanged only a hash of their routes, for the status. From that a node cannot tell "I am behind" from "I am the first to open it".

**Fix.** `RouteGossip` carries each node's access rules, and `AccessControl` applies a restriction that has [a quorum](../../docs/access.md#nodes-with-different-routes). The stricter side wins in both directions, so files need no order. The count of the origins reaches every node, also a host or region that missed the reload as a whole. The neighbors' count covers a missed origin, and edges that were reloaded without the origins.
The node authorizes the request under the others' rule, so holders of a JWT are served throughout a rollout, and a load balancer sees no 503. The rules also have `system_identifiers`, which an edge uses for a shard that its own file omits.

| Option | Why not |
| --- | --- |
| A generation in the file, or its modification time | A new duty for operators, or wrong after a copy. It does not say which path changed, so an edge that is behind would refuse everything. |
| Obey any stricter node | One wrong file would close a route in the whole fleet. |
| Exempt the rules that this node has itself replaced | Opening would need no quorum, but a node that misses the rollback of a wrong opening would leak. |
| Count a missing route as a restriction | A new route could not start at one edge. Nodes tell the routes that they have removed instead. |
| A field in the stream or the summaries | It would be sent all the time. |

**What failed.** An edge first counted its own rules too, which lag behind its reload: alone in its region, it refused a route that it had just opened. And an edge that had once subscribed, and now probed only the leader, took that origin for all, so one wrong file of three closed the route at four of six nodes.

**Tests.** `RouteGossipTest`, three cases in `AccessControlTest`, and two former expected failures. `PendingReloadIT.edgeWithoutASignalRefusesWhatItsNeighborHasClosed` now waits for 401, and `BodyPolicyTest.tableOfAnUnnamedSystemOpensOnlyRowsOfTheSystemThatOriginsName` gives the edge the origins' rules.
`CollectionAccessIT` opened its routes at an edge first, and expected `row_withheld`. It now expects 401 there, and `row_withheld` once the origin has reloaded, which also removes the route's collection.

On real processes, with three replicas and three edges, the missed nodes refused within 0.1 s of the last reload. The route was open again within 0.6 s, and one wrong edge or origin closed it only for itself.

**Cost.** A new ignorable message. Each link exchanges two to four datagrams at a start or a change, and each origin repeats one offer a minute to its subscribers. A read tests one more field. While a quorum has other routes, it is also checked against each of their tables. An opened route waits for most nodes, and in a cluster of one or two origins, one origin's wrong file closes a route everywhere.

**No fix.** Take one run in which the operator closes a route and reaches only one edge, and another in which that edge alone has a wrong file. The other nodes receive the same messages, and must serve in the second. `AccessControlTest.routeThatOnlyOneEdgeHasMadePrivateNeedsItsJwt` is expected to fail.

**Open.** A node that starts with the former file serves until a peer's rules arrive: 1 to 3 reads of a client that polled every 2 ms, in each of six starts. `cors_origins`, the settings for caching and the definitions of collections are not exchanged. With several stripes, a gateway counts only the origins of its own.

## Independent test

The tester is a model that wrote none of the change, and used real processes. It reloaded only the origin of nine edges in two regions, six of them in one process and one of release 0.11.0. The eight new ones followed a closing, an opening and a removal, also with 4,000 routes. Keys, snapshots and pages were refused, and two principals never shared a page. The old edge kept serving, and logged no error.

**Found and fixed.** [Origins that named different systems](origins-named-different-systems.md) opened a private row.

**Found and open.** A restart of the origin made all edges serve a removed route again, since only its memory had the removal. A missed node cannot tell the new rules from those of an origin that never had the route, unless one of them stores it. `AccessControlTest.routeThatOriginsHaveRemovedStaysRefusedAfterTheirRestart` is expected to fail.
So is `PeerRoutesIT.startingEdgeRefusesWhatTheOriginHasClosed`, for the reads after a start. No fix was built: a node would have to refuse until a peer answers, which a peer of 0.11.0 never does, and a timeout would leave the leak to a node that starts in a partition.
The same gap follows a partition. A region that was cut off for 12 s during a closing served 1 of its next 4,594 reads, in one run. It followed an opening after the heal too.

**Changed tests.** `CollectionAccessIT` had stopped checking that an edge withholds a removed collection of stored keys on every path. `openedRouteWithholdsTheCollectionThatItsOriginStillHas` restores that, with one origin of three that misses the reload. `PendingReloadIT` and `BodyPolicyTest` are as strict as before.
