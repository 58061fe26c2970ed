package dev.candor.cli.postgres;

import dev.candor.server.postgres.catalog.DdlTrigger;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;

/** One database of a {@link PostgresServer}, accessed as the superuser. */
record TestDatabase(PostgresServer server, String name) {
  /** The server ignores it. No output of Candor may contain it. */
  static final String PASSWORD = "correct-horse";

  String formatUrl(String user) {
    return "jdbc:postgresql://127.0.0.1:%d/%s?user=%s&password=%s"
        .formatted(server.getPort(), name, user, PASSWORD);
  }

  Connection openConnection() throws SQLException {
    return DriverManager.getConnection(formatUrl("postgres"));
  }

  /** Runs the statements in one transaction of a new connection. */
  void execute(String sql) throws SQLException {
    try (Connection connection = openConnection()) {
      execute(connection, sql);
    }
  }

  void installTrigger() throws SQLException {
    execute(DdlTrigger.INSTALL_SQL);
  }

  /** Returns the number of rows that the first statement changed. */
  static int execute(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      statement.execute(sql);
      return statement.getUpdateCount();
    }
  }

  /** Returns the first column of the first row, or null if there is no row. */
  String queryText(String sql) throws SQLException {
    try (Connection connection = openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute("SET TimeZone = 'UTC'");
      ResultSet rows = statement.executeQuery(sql);
      return rows.next() ? rows.getString(1) : null;
    }
  }
}
