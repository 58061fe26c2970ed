# ../run replaces the three ports.
postgres:
  shards:
    - jdbc:postgresql://127.0.0.1:MARKET_PORT/postgres?user=candor
    - jdbc:postgresql://127.0.0.1:ACCOUNTS_PORT/postgres?user=candor
  tables:
    - table: public.prices
      key: /market/prices/{symbol}
    - table: public.orders
      key: /market/accounts/{account}/orders/{id}
      collections:
        - key: /market/accounts/{account}/orders
          limit: 50
        - key: /market/books/{side}
          order_by: [priority]
          limit: 10
          columns: [price, size]
    - table: public.positions
      key: /accounts/{account}/positions/{asset}
      collections:
        - key: /accounts/{account}/positions
routes:
  - {path: "/market/**", access: public, placement: {shard: 0}}
  - {path: "/accounts/**", access: public, placement: {shard: 1}}
  # The page and its scripts need no lease, so they also open in a region that is cut off.
  - {path: "/exchange/**", access: public, upstream: "http://127.0.0.1:APPLICATION_PORT", consistency: ttl}
