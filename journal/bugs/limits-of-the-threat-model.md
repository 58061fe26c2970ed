# A stolen key, a flooded port and a silent proxy

The project's own documents recorded these limits. The arguments are a model's, and no fix was built.

## A stolen node key

The key is the node's identity, so its holder can do what an edge must: read every key, see its region's requests, and purge. That has no fix.

Two parts are left to try. Origins could sign deltas and values, so that a relay cannot forge them. Stamps would need a new design, because each relay translates them to its own clock. A revocation list would spare replacing the CA.

## A flood of the mesh port

A node learns that a peer has no certificate only during the handshake, and cannot stop packets from filling its link. That has no fix in the node; it needs a firewall. The effect is refusals, and no wrong answer.

Left to try: limits on handshakes for each source address, with capacity reserved for known peers, would raise the rate that a flood needs.

## A local proxy that sends no forwarding field

On a loopback node without token files, such a proxy lets anyone write and administer. Its requests can equal a local client's, byte for byte and in their source address, so no check of a request tells them apart.

A fix is possible: generate tokens at the first start, and require them on loopback too. It was not made, because every documented local write without a token would fail. Setting `access.write_token_file` and `access.admin_token_file` has the same effect.
