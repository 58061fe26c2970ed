CREATE TABLE positions (
  account text,
  asset text,
  quantity numeric NOT NULL,
  PRIMARY KEY (account, asset)
);
INSERT INTO positions VALUES ('alice', 'USD', 10000);

-- Applies one trade to both accounts. A position appears with its first trade, and ends at zero.
CREATE PROCEDURE settle_trade(buyer text, seller text, price numeric, size integer)
LANGUAGE sql AS $$
  INSERT INTO positions
  SELECT account, asset, sum(quantity)
  FROM (VALUES (buyer, 'ACME', size), (buyer, 'USD', -size * price),
               (seller, 'ACME', -size), (seller, 'USD', size * price)) AS changes (account, asset, quantity)
  GROUP BY account, asset
  ON CONFLICT (account, asset) DO UPDATE SET quantity = positions.quantity + excluded.quantity;
  DELETE FROM positions WHERE quantity = 0;
$$;
