package dev.candor.server.postgres.sql;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.postgresql.PGConnection;

/** A JDBC connection with one-call queries, which several threads may use. */
public final class SqlConnection implements AutoCloseable {
  /** Converts the current row of a result. */
  public interface RowReader<T> {
    T readRow(ResultSet row) throws SQLException;
  }

  private final Connection connection;
  private volatile RowEncoding rowEncoding = RowEncoding.UTF8;

  public SqlConnection(Connection connection) {
    this.connection = connection;
  }

  public void execute(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  public synchronized <T> List<T> queryRows(String sql, RowReader<T> reader, Object... parameters)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int index = 0; index < parameters.length; index++) {
        statement.setObject(index + 1, parameters[index]);
      }
      List<T> rows = new ArrayList<>();
      try (ResultSet result = statement.executeQuery()) {
        while (result.next()) {
          rows.add(reader.readRow(result));
        }
      }
      return rows;
    }
  }

  public String queryText(String sql, Object... parameters) throws SQLException {
    return queryRows(sql, row -> row.getString(1), parameters).getFirst();
  }

  /** Runs {@code statements} in one round trip, and returns the first value of each result. */
  public synchronized List<String> queryTexts(String statements) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(statements)) {
      List<String> texts = new ArrayList<>();
      for (boolean hasRows = statement.execute();
          hasRows || statement.getUpdateCount() >= 0;
          hasRows = statement.getMoreResults()) {
        ResultSet result = statement.getResultSet();
        if (hasRows && result.next()) {
          texts.add(result.getString(1));
        }
      }
      return texts;
    }
  }

  /** Returns false also if the result is empty or NULL. */
  public boolean queryBoolean(String sql, Object... parameters) throws SQLException {
    return queryRows(sql, row -> row.getBoolean(1), parameters).contains(true);
  }

  /** Begins a transaction whose queries all see the snapshot of the first one. */
  public void beginSnapshot() throws SQLException {
    execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY");
  }

  public int getMajorVersion() throws SQLException {
    return connection.getMetaData().getDatabaseMajorVersion();
  }

  void loadRowEncoding() throws SQLException {
    rowEncoding = RowEncoding.queryEncoding(this);
  }

  public RowEncoding getRowEncoding() {
    return rowEncoding;
  }

  public PGConnection getDriverApi() {
    return (PGConnection) connection;
  }

  /** Limits each read from the socket; zero removes the limit. */
  public void setTimeout(Duration timeout) throws SQLException {
    connection.setNetworkTimeout(Runnable::run, (int) timeout.toMillis());
  }

  /** Closes the socket without blocking, which also fails a call in progress. Thread-safe. */
  public void abort() {
    try {
      connection.abort(Thread::startVirtualThread);
    } catch (SQLException e) {
      throw new IllegalStateException("the driver rejected the abort executor", e);
    }
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
