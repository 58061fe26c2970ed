# The settings that all nodes of a cluster share: docs/configuration.md lists them.
# What differs between hosts goes into /etc/candor/node.env, as docs/deployment.md shows.

# Required, and different for each cluster. Create one with `openssl rand -hex 8`.
# cluster_id:

# One line per shard, with the mesh addresses of its replicas. A node also uses the next three ports.
# The number of shards, and the shard of each stored key, are fixed once data is written.
shards:
  - [origin-a.example.com:7400, origin-b.example.com:7400, origin-c.example.com:7400]
  - [origin-a.example.com:7410, origin-b.example.com:7410, origin-c.example.com:7410]

# Two or three edges of each region. Other edges join through them.
seeds:
  - edge-us-1.example.com
  - edge-eu-1.example.com

listen:
  host: 0.0.0.0

security:
  ca_file: /etc/candor/ca.crt
  certificate_file: /etc/candor/node.crt
  key_file: /etc/candor/node.key

access:
  admin_token_file: /etc/candor/admin.token
  # jwt:
  #   jwks_file: /etc/candor/jwks.json
  #   issuer: https://login.example.com
  #   audience: candor

# The first matching route applies. A path that matches none is denied.
routes:
  - path: /prices/**
    access: public
  # - path: /accounts/{id}/**
  #   access: jwt
  #   placement: {hash: id}

admin:
  # Longer than the load balancer takes to notice that /readyz fails.
  drain_delay: 10s
