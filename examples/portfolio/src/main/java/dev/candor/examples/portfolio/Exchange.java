package dev.candor.examples.portfolio;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.random.RandomGenerator;

/**
 * The exchange's writes, which are plain SQL: it has no Candor client. A trade commits in the
 * market's database before it settles in that of the accounts, and edges keep that order.
 */
final class Exchange {
  private static final String MARKET_MAKER = "maker";

  private final Connection market;
  private final Connection accounts;

  /** Creates the tables of {@code schemaDirectory} in two empty databases. */
  Exchange(Path schemaDirectory, int marketPort, int accountsPort)
      throws IOException, SQLException {
    market = createDatabase(marketPort, schemaDirectory.resolve("market.sql"));
    accounts = createDatabase(accountsPort, schemaDirectory.resolve("accounts.sql"));
  }

  /** Returns the size that has traded. The remainder stays in the book. */
  synchronized int placeOrder(String account, String side, BigDecimal price, int size)
      throws SQLException {
    int tradedSize = 0;
    try (var order =
            prepareStatement(
                market, "SELECT * FROM place_order(?, ?, ?, ?)", account, side, price, size);
        ResultSet trades = order.executeQuery()) {
      while (trades.next()) {
        tradedSize += trades.getInt("trade_size");
        executeUpdate(
            accounts,
            "CALL settle_trade(?, ?, ?, ?)",
            trades.getString("buyer"),
            trades.getString("seller"),
            trades.getBigDecimal("trade_price"),
            trades.getInt("trade_size"));
      }
    }
    return tradedSize;
  }

  /** Returns whether the order was still open. */
  synchronized boolean cancelOrder(String account, long id) throws SQLException {
    return executeUpdate(market, "DELETE FROM orders WHERE account = ? AND id = ?", account, id)
        > 0;
  }

  /** Places an order near 100, of which about a fifth trade, and cancels all but the last 60. */
  synchronized void placeRandomOrder(RandomGenerator random) throws SQLException {
    boolean isBuy = random.nextBoolean();
    int marginCents = random.nextInt(-60, 240);
    BigDecimal price = BigDecimal.valueOf(10_000 + (isBuy ? -marginCents : marginCents), 2);
    var _ = placeOrder(MARKET_MAKER, isBuy ? "buy" : "sell", price, random.nextInt(1, 20));
    executeUpdate(
        market,
        "DELETE FROM orders WHERE id IN (SELECT id FROM orders WHERE account = ? ORDER BY id DESC OFFSET 60)",
        MARKET_MAKER);
  }

  private static Connection createDatabase(int port, Path schema) throws IOException, SQLException {
    Connection connection =
        DriverManager.getConnection(
            "jdbc:postgresql://127.0.0.1:" + port + "/postgres?user=candor");
    try (Statement statement = connection.createStatement()) {
      statement.execute(Files.readString(schema));
    }
    return connection;
  }

  private static int executeUpdate(Connection connection, String sql, Object... parameters)
      throws SQLException {
    try (var statement = prepareStatement(connection, sql, parameters)) {
      return statement.executeUpdate();
    }
  }

  private static PreparedStatement prepareStatement(
      Connection connection, String sql, Object... parameters) throws SQLException {
    PreparedStatement statement = connection.prepareStatement(sql);
    for (int index = 0; index < parameters.length; index++) {
      statement.setObject(index + 1, parameters[index]);
    }
    return statement;
  }
}
