# A stolen key, a flooded port and a silent proxy

The project's own documents recorded these limits. The arguments are a model's, and a second model checked them. `ThreatModelTest` has a test of each remainder, expected to fail.

## A stolen node key

The key is the node's identity, so its holder can do what an edge must: read every key, see its region's requests, and purge. That has no fix. Binding a certificate to a host would not help against a thief on that host, and would end the sharing of one by an autoscaling group.

Signed deltas would keep a thief from forging values, but not from reading them, and stamps cannot be signed, because each relay translates them to its own clock. A known theft is ended by replacing the CA.

## A flood of the mesh port

**Fixed.** Connections that sent nothing counted against the node's limit of 16,384 for 10 s each, and at that limit the newest was closed. About 1,640 connections a second from one address therefore locked out every new peer, and could use up the file descriptors.
Now at most 2,048 accepted connections await admission, and the oldest of the address with the most is closed. The test is `silentConnectionsDisplaceOnlyThoseOfTheirOwnAddress`. It costs a redial if more peers than that connect at once.

**Open.** A flood from a peer's own address, or from thousands, still displaces slow handshakes, and no node can keep packets from filling its link. That needs a firewall. The effect is refusals, and no wrong answer.

## A local proxy that sends no forwarding field

On a loopback node without token files, such a proxy lets anyone write and administer, and read the keys that have no route or a public `upstream` route. Its requests can equal a local client's, byte for byte and in their source address, so no check of a request tells them apart. Those reads and the admin port [refuse a foreign `Host`](foreign-host-name-on-loopback.md), but nginx replaces that field by default.

Two partial checks were rejected. HTTP/1.0 marks only some proxies, and also local tools. The user ID of the peer's socket is known only on Linux, and differs for an ordinary client of a node that runs as a service.

The one whole fix is to require tokens on loopback too, with which every documented local write would fail. Setting `access.write_token_file` and `access.admin_token_file` has that effect.
