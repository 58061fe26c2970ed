package dev.candor.cli.postgres;

import dev.candor.bench.clock.RunClock;
import dev.candor.checker.Event;
import dev.candor.checker.Item;
import dev.candor.checker.Transaction;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Two shards' databases of orders with collections. Each commit is recorded with PostgreSQL's own
 * result for every key that the audit reads. One thread at a time commits.
 */
public final class MarketDatabases implements AutoCloseable {
  public static final int SHARD_COUNT = 2;

  /** The statements after which the table is refused for a while. */
  public enum Disruption {
    /** Reloads the table in the same transaction, beyond the transaction buffer. */
    LARGE_TRUNCATE("TRUNCATE orders; " + INSERT_ORDERS.formatted("%1$d", 0, 900, "%2$d")),
    LARGE_MOVE(
        INSERT_ORDERS.formatted("%1$d", 0, 900, "%2$d")
            + "; UPDATE orders SET symbol = translate(symbol, 'ABC', 'BCA'); DELETE FROM orders WHERE id > 60"),
    /** Changes the order of the books, between numbers and text. */
    PRICE_AS_TEXT("ALTER TABLE orders ALTER price TYPE text COLLATE \"C\""),
    PRICE_AS_NUMBER("ALTER TABLE orders ALTER price TYPE numeric USING price::numeric + 1"),
    NEW_COLUMN(
        "ALTER TABLE orders DROP IF EXISTS note; ALTER TABLE orders ADD note int DEFAULT %2$d");

    private final String template;

    Disruption(String template) {
      this.template = template;
    }
  }

  private static final String SETTINGS =
      """
        transaction_buffer: 1MiB
        tables:
          - table: orders
            key: /markets/{market}/orders/{id}
            collections:
              - {key: '/markets/{market}/books/{symbol}', order_by: [price desc], limit: 5, columns: [id, price, revision]}
              - {key: '/markets/{market}/accounts/{account}'}
      routes:
        - {path: '/markets/{market}/**', access: public, placement: {modulo: market}}
      """;

  private static final String SCHEMA =
      "CREATE TABLE orders (market int, id int, symbol text, account int, price numeric, revision int, PRIMARY KEY (market, id))";

  /** Takes the market, the first and the last ID, and the revision. */
  private static final String INSERT_ORDERS =
      """
      INSERT INTO orders SELECT %1$s, id, (ARRAY['A', 'B', 'C'])[(id + %4$s) & 3], (id * 5 + %4$s) & 3,
        nullif(hashint4(id + %4$s) & 15, 0), %4$s FROM generate_series(%2$s, %3$s) id
      ON CONFLICT (market, id) DO UPDATE SET price = excluded.price, revision = excluded.revision
      """;

  private final PostgresServer server = new PostgresServer();
  private final List<TestDatabase> databases = new ArrayList<>();
  private final List<Connection> connections = new ArrayList<>();
  private final List<String> keys = new ArrayList<>();
  private final Consumer<Event> history;
  private final RunClock clock;
  private int sequence;

  public MarketDatabases(Consumer<Event> history, RunClock clock) throws IOException, SQLException {
    this.history = history;
    this.clock = clock;
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      databases.add(server.createDatabase("shard" + shard));
      connections.add(databases.getLast().openConnection());
      connections.getLast().setAutoCommit(false);
      commitStatements(shard, SCHEMA + "; " + INSERT_ORDERS.formatted(shard, 0, 30, 0))
          .forEach(item -> keys.add(item.key()));
    }
  }

  /** Writes the nodes' settings, which end with {@code routes}: lines of a YAML list. */
  public Path writeConfig(Path directory, String routes) throws IOException {
    return PostgresCluster.writeConfig(directory, databases, "postgres", SETTINGS + routes);
  }

  public List<String> getKeys() {
    return List.copyOf(keys);
  }

  /** Inserts, deletes, reprices or moves some orders, or truncates the table if it is small. */
  public void commitRandomChange(RandomGenerator random) throws SQLException {
    int shard = random.nextInt(SHARD_COUNT);
    int market = shard + 2 * random.nextInt(2);
    int id = random.nextInt(40);
    String rows = " WHERE market = %d AND id %% 8 = %d".formatted(market, id % 8);
    commitStatements(
        shard,
        switch (random.nextInt(10)) {
          case 0 -> "DELETE FROM orders" + rows;
          case 1 -> "UPDATE orders SET symbol = '" + "ABC".charAt(id % 3) + "'" + rows;
          case 2 -> "UPDATE orders SET account = " + id % 3 + rows;
          case 3 ->
              "DELETE FROM orders WHERE market <> %1$d AND id = %2$d; UPDATE orders SET market = market # 2 WHERE id = %2$d"
                  .formatted(market, id % 4);
          case 4 ->
              "SAVEPOINT s; DELETE FROM orders; ROLLBACK TO s; DELETE FROM orders WHERE id > 60 AND id %% 4 = %d"
                  .formatted(id % 4);
          case 5 ->
              id < 8 && countRows(shard) < 200
                  ? "TRUNCATE orders; " + INSERT_ORDERS.formatted(market, id, 2 * id, sequence)
                  : "UPDATE orders SET revision = " + sequence + rows;
          default -> INSERT_ORDERS.formatted(market, id, id + random.nextInt(6), sequence);
        });
  }

  public void commitDisruption(int shard, Disruption disruption) throws SQLException {
    commitStatements(shard, disruption.template.formatted(shard, sequence));
  }

  @Override
  public void close() throws SQLException {
    for (Connection connection : connections) {
      connection.close();
    }
    server.close();
  }

  /** A shard has the markets with its own number and with that plus 2. */
  private static String formatStateQuery(int shard) {
    return """
      SELECT '/markets/' || m || '/' || path, body FROM unnest(ARRAY[%1$d, %1$d + 2]) m, LATERAL (
        SELECT 'books/' || s, (
          SELECT '[' || coalesce(string_agg(row_to_json(top)::text, ','), '') || ']' FROM (
            SELECT id, price, revision FROM orders WHERE market = m AND symbol = s ORDER BY price DESC, id LIMIT 5) top)
        FROM unnest(ARRAY['A', 'B', 'C']) s
        UNION ALL SELECT 'accounts/' || a, (
          SELECT '[' || coalesce(string_agg(row_to_json(o)::text, ',' ORDER BY id), '') || ']'
          FROM orders o WHERE market = m AND account = a)
        FROM generate_series(0, 2) a
        UNION ALL SELECT 'orders/' || i, (SELECT row_to_json(o)::text FROM orders o WHERE market = m AND id = i)
        FROM generate_series(0, 1) i) bodies(path, body)
      """
        .formatted(shard);
  }

  private int countRows(int shard) throws SQLException {
    return Integer.parseInt(databases.get(shard).queryText("SELECT count(*) FROM orders"));
  }

  private List<Item> commitStatements(int shard, String statements) throws SQLException {
    Connection connection = connections.get(shard);
    TestDatabase.execute(connection, statements);
    List<Item> items = new ArrayList<>();
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(formatStateQuery(shard))) {
      while (rows.next()) {
        items.add(Item.of(rows.getString(1), null, rows.getBytes(2)));
      }
    }
    long invokedNanos = clock.getNanos();
    connection.commit();
    history.accept(
        new Transaction("shard" + shard, sequence++, invokedNanos, clock.getNanos(), items));
    return items;
  }
}
