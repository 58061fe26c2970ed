package dev.candor.server.postgres.catalog;

import dev.candor.server.postgres.sql.SqlConnection;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.Objects;

/**
 * The state of the event triggers that write a {@link DdlMessage} in each transaction with DDL.
 *
 * @param version empty unless the triggers are installed as {@link #INSTALL_SQL} defines them. It
 *     contains the {@code xmin} of their catalog rows, so it differs after a reverted change too
 * @param hasOtherAccessMethods whether the database has a table access method whose rows logical
 *     decoding may omit
 */
public record DdlTrigger(String version, boolean hasOtherAccessMethods) {
  public static final String INSTALL_SQL = readInstallSql();

  /** A condition on {@code pg_am}. The handler of pg_tde returns the heap's routines. */
  static final String IS_OTHER_ACCESS_METHOD =
      "amtype = 't' AND amhandler::text !~ '(^|[.])(heap_tableam_handler|pg_tdeam_handler)$'";

  private static final String FUNCTION_BODY = INSTALL_SQL.split("\\$emit\\$", -1)[1];

  /** Whitespace is ignored, since the SQL may have been pasted with other indentation. */
  private static final String VERSION_QUERY =
      """
      SELECT CASE count(DISTINCT evtevent) WHEN 3
        THEN string_agg((t.oid, t.xmin, p.xmin)::text, '' ORDER BY t.oid) ELSE '' END
      FROM pg_event_trigger t JOIN pg_proc p ON p.oid = evtfoid
      WHERE evtevent IN ('ddl_command_end', 'sql_drop', 'table_rewrite') AND evtenabled = 'A' AND evttags IS NULL
        AND prosecdef AND proconfig = ARRAY['search_path=pg_catalog, pg_temp', 'jit=off']
        AND regexp_replace(prosrc, '[[:space:]]+', ' ', 'g') = regexp_replace(?, '[[:space:]]+', ' ', 'g')
        AND current_setting('event_triggers', true) IS DISTINCT FROM 'off'
      """;

  public static DdlTrigger queryState(SqlConnection connection) throws SQLException {
    return new DdlTrigger(
        canReadFunctions(connection) ? connection.queryText(VERSION_QUERY, FUNCTION_BODY) : "",
        connection.queryBoolean("SELECT true FROM pg_am WHERE " + IS_OTHER_ACCESS_METHOD));
  }

  /** Without this privilege the triggers cannot be verified, and count as missing. */
  static boolean canReadFunctions(SqlConnection connection) throws SQLException {
    return connection.queryBoolean("SELECT has_table_privilege('pg_proc', 'SELECT')");
  }

  /** Returns an SQL expression whose value changes whenever {@link #queryState} can change. */
  static String formatWatchExpression(SqlConnection connection) throws SQLException {
    return "(ARRAY(SELECT oid FROM pg_am ORDER BY oid), current_setting('event_triggers', true), "
        + "has_table_privilege('pg_proc'::regclass, 'SELECT'), ARRAY(SELECT (t.oid, t.xmin"
        + (canReadFunctions(connection) ? ", (SELECT xmin FROM pg_proc WHERE oid = evtfoid)" : "")
        + ")::text FROM pg_event_trigger t ORDER BY oid))";
  }

  public boolean isInstalled() {
    return !version.isEmpty();
  }

  private static String readInstallSql() {
    try (InputStream input =
        Objects.requireNonNull(DdlTrigger.class.getResourceAsStream("trigger.sql"))) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
