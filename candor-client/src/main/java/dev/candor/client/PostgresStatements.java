package dev.candor.client;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;

/** The SQL behind a {@link Session}'s two JDBC methods. */
final class PostgresStatements {
  private static final String ACTIVE_TRANSACTION_STATE = "25001";

  private PostgresStatements() {}

  /** Returns the shard whose origin follows the database, from the name of its publication. */
  static int queryShard(Connection connection) throws SQLException {
    if (connection.getAutoCommit() || isInTransaction(connection)) {
      return executeShardQuery(connection);
    }
    // Otherwise the query would begin the transaction of the caller's next unit of work.
    connection.setAutoCommit(true);
    try {
      return executeShardQuery(connection);
    } finally {
      if (!connection.isClosed()) {
        connection.setAutoCommit(false);
      }
    }
  }

  /**
   * JDBC has no getter for this, but forbids {@code setReadOnly} in a transaction. The value must
   * change, because some pools skip a redundant call.
   */
  private static boolean isInTransaction(Connection connection) throws SQLException {
    boolean isReadOnly = connection.isReadOnly();
    try {
      connection.setReadOnly(!isReadOnly);
    } catch (SQLException exception) {
      if (ACTIVE_TRANSACTION_STATE.equals(exception.getSQLState())) {
        return true;
      }
      throw exception;
    }
    connection.setReadOnly(isReadOnly);
    return false;
  }

  private static int executeShardQuery(Connection connection) throws SQLException {
    String query =
        """
        SELECT DISTINCT split_part(pubname, '_', 3)::int, pg_current_xact_id_if_assigned() IS NOT NULL
        FROM pg_publication WHERE pubname ~ '^candor_[a-z0-9]+_[0-9]{1,4}$'
        """;
    try (PreparedStatement statement = connection.prepareStatement(query);
        ResultSet rows = statement.executeQuery()) {
      if (!rows.next()) {
        throw new IllegalStateException(
            "no Candor origin follows the database " + connection.getCatalog());
      }
      if (rows.getBoolean(2)) {
        throw new IllegalStateException(
            "no version can cover the connection's uncommitted writes; commit first");
      }
      int shard = rows.getInt(1);
      if (rows.next()) {
        throw new IllegalStateException(
            "the database "
                + connection.getCatalog()
                + " has the candor_* publications of several shards");
      }
      return shard;
    }
  }

  static void emitDependencies(Connection connection, VersionVector versions) throws SQLException {
    if (connection.getAutoCommit()) {
      throw new IllegalStateException(
          "dependencies apply to the transaction that declares them; call setAutoCommit(false) first");
    }
    if (!versions.isEmpty()) {
      // A rollback to a savepoint would discard a transactional message.
      try (PreparedStatement statement =
          connection.prepareStatement(
              "SELECT pg_logical_emit_message(false, 'candor.after', ?::text)")) {
        statement.setString(1, versions.toString());
        statement.execute();
      }
    }
  }
}
