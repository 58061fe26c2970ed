# A stolen key, a flooded port and a silent proxy

The project's own documents recorded these limits. The arguments are a model's, and a second model checked them. What remains of the first two is the documented [threat model](../../docs/security.md#threat-model).

## A stolen node key

The key is the node's identity, so its holder can do what an edge must: read every key, see its region's requests, and purge. That has no fix. Binding a certificate to a host would not help against a thief on that host, and would end the sharing of one by an autoscaling group.

Signed deltas would keep a thief from forging values, but not from reading them, and stamps cannot be signed, because each relay translates them to its own clock. A known theft is ended by replacing the CA.

## A flood of the mesh port

**Fixed.** Connections that sent nothing counted against the node's limit of 16,384 for 10 s each, and at that limit the newest was closed. About 1,640 connections a second from one address therefore locked out every new peer, and could use up the file descriptors.
Now at most 2,048 accepted connections await admission, and the oldest of the address with the most is closed. The test is `silentConnectionsDisplaceOnlyThoseOfTheirOwnAddress`. It costs a redial if more peers than that connect at once.

**Open.** A flood from a peer's own address, or from thousands, still displaces slow handshakes, and no node can keep packets from filling its link. That needs a firewall. The effect is refusals, and no wrong answer.

## A local proxy that sends no forwarding field (fixed)

On a loopback node without token files, such a proxy let anyone write and administer, and read the keys that have no route or a public `upstream` route. Its requests can equal a local client's, byte for byte and in their source address, so no check of a request tells them apart. Those reads and the admin port [refuse a foreign `Host`](foreign-host-name-on-loopback.md), but nginx replaces that field by default.

Two partial checks were rejected. HTTP/1.0 marks only some proxies, and also local tools. The user ID of the peer's socket is known only on Linux, and differs for an ordinary client of a node that runs as a service.

**Fix.** Loopback is no longer trusted. `access.allow_anonymous` turns the former behavior on, and `--dev` and `cluster up` set it. The test of forwarding fields is deleted: it protected only behind some proxies, and so suggested a safety that did not exist. The checks of `Origin` and `Host` stay, because a developer's browser visits other sites whatever the settings say.

An origin on loopback without a write token still starts, and answers 403. One that only follows PostgreSQL needs no token.

**What went wrong first.** `cluster up --secure` relied on the loopback exception for its keys, so the setting alone would have denied every key. It now has a public route for all paths unless the user gives routes. Appending that route to the user's was rejected, since it would publish the keys that they left out. Two of the project's tests gave routes and read other keys, and needed one more route.

**Test.** `ThreatModelTest.proxyWithoutForwardingFieldsGetsNoAccessOnLoopback`, which failed before the fix.

**Cost.** A hand-started loopback node needs `--dev`, the setting, or tokens and routes. 53 lines of code added and 31 removed.

### Independent test

A model that wrote none of the code sent 68 requests without tokens to an origin and an edge on loopback, directly and through nginx's default `proxy_pass`. They were writes, purges, admin actions, and reads, snapshots and watches of a stored key without a route.
44 got 403, and 20 named a path or method that the node lacks. The other 4 read `/metrics`, which needs no token. None returned that key's value.
