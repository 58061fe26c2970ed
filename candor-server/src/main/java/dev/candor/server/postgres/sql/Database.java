package dev.candor.server.postgres.sql;

import dev.candor.server.config.PostgresConfig;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
import org.postgresql.Driver;
import org.postgresql.PGProperty;

/** Opens connections to one shard's database. No message of this class contains the URL. */
public final class Database {
  /** A standby rejects every query under the default isolation level {@code serializable}. */
  private static final String BEGIN = "BEGIN ISOLATION LEVEL READ COMMITTED;";

  /** Records where two settings came from, which SET overwrites. It trusts no search path. */
  private static final String LOGIN_SOURCES =
      """
      SELECT pg_catalog.set_config(pg_catalog.concat('candor.source_of_', name), source, false)
      FROM pg_catalog.pg_settings WHERE name OPERATOR(pg_catalog.=) ANY ('{search_path,synchronous_commit}');
      """;

  /**
   * Makes COPY and pgoutput print equal text whatever the role's defaults are. No timeout may end a
   * long copy, except that of a paused or lost origin; those that are set by name do not exist in
   * every version.
   */
  private static final String SESSION_SETTINGS =
      """
      SET TimeZone = 'UTC'; SET IntervalStyle = postgres; SET bytea_output = hex;
      SET extra_float_digits = 3; SET synchronous_commit = on; SET row_security = off;
      SET jit = off; SET client_min_messages = warning;
      SELECT set_config(name, 'off', false) FROM pg_settings
        WHERE name = 'default_transaction_read_only' AND source IN ('user', 'database user', 'client');
      SELECT set_config(name, '0', false) FROM pg_settings WHERE name IN ('statement_timeout',
        'idle_session_timeout', 'transaction_timeout');
      SET idle_in_transaction_session_timeout = '30s';
      SET default_transaction_isolation = 'read committed'; SET wal_sender_timeout = '30s';
      SET plan_cache_mode = force_generic_plan; SET logical_decoding_work_mem = '1MB';
      SET quote_all_identifiers = off; SET standard_conforming_strings = on; SET array_nulls = on
      """;

  private static final int TIMEOUT_SECONDS = 5;

  private final String publicationName;
  private final List<Set<String>> columnSets;
  private volatile String url;
  private volatile List<String> selectedHosts;

  /** The statement that sets {@code lc_monetary} as of the last control connection, or empty. */
  private volatile String localeSetting = "";

  public Database(PostgresConfig config, int shard) {
    url = addTlsDefault(config.shards().get(shard));
    selectedHosts = listHosts();
    publicationName = "candor_" + config.name() + "_" + shard;
    columnSets =
        config.tables().stream().map(table -> Set.copyOf(table.columns())).distinct().toList();
  }

  /** Returns a name that needs no quoting. The Java client reads the shard from it. */
  public String getPublicationName() {
    return publicationName;
  }

  public List<String> listHosts() {
    return Arrays.stream(toString().replaceFirst("/.*", "").split(",")).distinct().toList();
  }

  /** Leaves the selected hosts as they are, even if {@code newUrl} lacks them. */
  public void replaceUrl(String newUrl) {
    url = addTlsDefault(newUrl);
  }

  /** Restricts later connections to {@code hosts}. */
  public void selectHosts(List<String> hosts) {
    selectedHosts = hosts;
  }

  public List<String> listSelectedHosts() {
    return selectedHosts;
  }

  /** Connects to {@code host}, even if it is a standby. */
  public SqlConnection openHostConnection(String host) throws SQLException {
    return openConnection(formatUrl(host), new Properties(), _ -> "");
  }

  public SqlConnection openConnection() throws SQLException {
    // The server must abandon a lock wait before the client abandons the connection.
    SqlConnection connection =
        openPrimaryConnection(new Properties(), _ -> localeSetting + "SET lock_timeout = '3s'");
    try {
      var _ = SearchPath.loadSchemas(connection);
      return connection;
    } catch (SQLException e) {
      connection.close();
      throw e;
    }
  }

  /**
   * Opens a session's first connection. It and the later ones keep the present default of {@code
   * lc_monetary}. No constant can replace that, since it defines the scale of {@code money}.
   */
  public SqlConnection openControlConnection() throws SQLException {
    localeSetting = "";
    SqlConnection connection = openConnection();
    try {
      localeSetting =
          connection.queryText(
              "SELECT format('SET lc_monetary = %L;', set_config('lc_monetary', current_setting('lc_monetary'), false))");
      return connection;
    } catch (SQLException e) {
      connection.close();
      throw e;
    }
  }

  public SqlConnection openReplicationConnection() throws SQLException {
    Properties properties = new Properties();
    PGProperty.REPLICATION.set(properties, "database");
    PGProperty.PREFER_QUERY_MODE.set(properties, "simple");
    PGProperty.ALLOW_ENCODING_CHANGES.set(properties, true);
    return openPrimaryConnection(
        properties,
        opened ->
            localeSetting
                + "SET lock_timeout = 0; SET client_encoding = "
                + opened.getRowEncoding().getName());
  }

  /** The driver's default, {@code prefer}, accepts any certificate and falls back to plain text. */
  private static String addTlsDefault(String url) {
    Properties parameters = Objects.requireNonNull(Driver.parseURL(url, null));
    boolean isLoopback =
        Arrays.stream(String.valueOf(PGProperty.PG_HOST.getOrDefault(parameters)).split(","))
            .allMatch(host -> host.matches("localhost|127(\\.[0-9]+){3}|\\[::1]"));
    return isLoopback
            || PGProperty.SSL_MODE.isPresent(parameters)
            || PGProperty.SSL.isPresent(parameters)
        ? url
        : url + (url.contains("?") ? "&" : "?") + "sslmode=verify-full";
  }

  /** {@code hosts} is a comma-separated list. */
  public static String replaceHosts(String url, String hosts) {
    return url.replaceFirst("//[^/]+", Matcher.quoteReplacement("//" + hosts));
  }

  private String formatUrl(String host) {
    String hostUrl = replaceHosts(url, host);
    return hostUrl + (hostUrl.contains("?") ? "&" : "?") + "targetServerType=any";
  }

  /**
   * Connects to the first selected host that is not in recovery. The driver's {@code
   * targetServerType=primary} would also reject a role whose transactions are read-only by default.
   */
  private SqlConnection openPrimaryConnection(
      Properties properties, Function<SqlConnection, String> settings) throws SQLException {
    SQLException failure = null;
    for (String host : selectedHosts) {
      try {
        SqlConnection connection = openConnection(formatUrl(host), properties, settings);
        if (!"on".equals(connection.getDriverApi().getParameterStatus("in_hot_standby"))) {
          return connection;
        }
        connection.close();
      } catch (SQLException e) {
        failure = e;
      }
    }
    throw failure != null
        ? failure
        : new SQLException("none of the hosts " + selectedHosts + " is a primary");
  }

  private SqlConnection openConnection(
      String url, Properties properties, Function<SqlConnection, String> settings)
      throws SQLException {
    PGProperty.APPLICATION_NAME.set(properties, "candor");
    PGProperty.ASSUME_MIN_SERVER_VERSION.set(properties, "10");
    PGProperty.HOST_RECHECK_SECONDS.set(properties, 0);
    PGProperty.CONNECT_TIMEOUT.set(properties, TIMEOUT_SECONDS);
    PGProperty.SOCKET_TIMEOUT.set(properties, TIMEOUT_SECONDS);
    PGProperty.TCP_KEEP_ALIVE.set(properties, true);
    SqlConnection connection;
    try {
      connection = new SqlConnection(Objects.requireNonNull(new Driver().connect(url, properties)));
    } catch (SQLException e) {
      if (!String.valueOf(e.getMessage()).contains("SSL")) {
        throw e;
      }
      throw new SQLException(
          e.getMessage()
              + " (sslmode is verify-full by default, except on loopback: give the server's CA in the URL as sslrootcert=FILE, or set sslmode=disable on a trusted network)",
          e.getSQLState(),
          e);
    }
    try {
      // A pooler invents its own process IDs, and would pass the settings on to other clients.
      if (!connection
          .queryTexts(BEGIN + "SELECT pg_catalog.pg_backend_pid(); COMMIT")
          .equals(List.of(Integer.toString(connection.getDriverApi().getBackendPID())))) {
        throw new SQLException(
            "the URL leads to a connection pooler; connect to PostgreSQL directly");
      }
      connection.execute(
          BEGIN
              + LOGIN_SOURCES
              + SearchPath.SET_CATALOG_PATH
              + ";"
              + SESSION_SETTINGS
              + "; COMMIT");
      connection.loadRowEncoding();
      connection.execute(settings.apply(connection));
      ValueTruncator.install(connection, PGProperty.REPLICATION.isPresent(properties), columnSets);
      return connection;
    } catch (SQLException e) {
      connection.close();
      throw e;
    }
  }

  /** Returns the hosts and the database name, without the URL's parameters. */
  @Override
  public String toString() {
    return url.replaceFirst("^jdbc:postgresql://([^?]*).*", "$1");
  }
}
