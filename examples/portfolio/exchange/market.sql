CREATE TABLE orders (
  id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
  account text NOT NULL,
  side text NOT NULL CHECK (side IN ('buy', 'sell')),
  price numeric(12, 2) NOT NULL CHECK (price > 0),
  size integer NOT NULL CHECK (size > 0),
  -- Sorts the best order of either side first.
  priority numeric NOT NULL
);
ALTER TABLE orders REPLICA IDENTITY FULL;

CREATE TABLE prices (symbol text PRIMARY KEY, price numeric(12, 2) NOT NULL);
INSERT INTO prices VALUES ('ACME', 100);

-- Matches an order against the book, keeps its remainder there, and returns its trades.
CREATE FUNCTION place_order(taker text, taker_side text, limit_price numeric, remaining integer)
RETURNS TABLE (buyer text, seller text, trade_price numeric, trade_size integer)
LANGUAGE plpgsql AS $$
DECLARE
  taker_priority numeric := CASE taker_side WHEN 'buy' THEN -limit_price ELSE limit_price END;
  maker orders;
BEGIN
  FOR maker IN
    SELECT * FROM orders WHERE side <> taker_side AND priority <= -taker_priority
    ORDER BY priority, id FOR UPDATE
  LOOP
    EXIT WHEN remaining = 0;
    buyer := CASE taker_side WHEN 'buy' THEN taker ELSE maker.account END;
    seller := CASE taker_side WHEN 'buy' THEN maker.account ELSE taker END;
    trade_price := maker.price;
    trade_size := least(remaining, maker.size);
    remaining := remaining - trade_size;
    DELETE FROM orders WHERE id = maker.id AND size = trade_size;
    UPDATE orders SET size = size - trade_size WHERE id = maker.id;
    UPDATE prices SET price = trade_price;
    RETURN NEXT;
  END LOOP;
  IF remaining > 0 THEN
    INSERT INTO orders (account, side, price, size, priority)
    VALUES (taker, taker_side, limit_price, remaining, taker_priority);
  END IF;
END $$;
