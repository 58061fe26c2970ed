package dev.candor.cli.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.awaitility.Awaitility.await;

import dev.candor.cli.Candor;
import dev.candor.server.admin.ResourceStack;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The known issues of statements and sessions that should interrupt nothing. */
@Timeout(180)
class OpenPostgresBugsIT {
  private static final String SCHEMA =
      """
      CREATE TABLE documents (id int PRIMARY KEY, content text);
      CREATE TABLE prices (id int PRIMARY KEY);
      CREATE TABLE bids (id int PRIMARY KEY, price int, placed_at int);
      CREATE TABLE lots (id int PRIMARY KEY, size int, remark int);
      CREATE TABLE accounts (id int PRIMARY KEY, balance int);
      CREATE TABLE marks (id int PRIMARY KEY)
      """;

  private static final String SETTINGS =
      """
        tables:
          - {table: documents, key: '/documents/{id}'}
          - {table: prices, key: '/prices/{id}'}
          - table: bids
            key: /bids/{id}
            collections: [{key: /book, order_by: [price desc, placed_at], columns: [price]}]
          - {table: lots, key: '/lots/{id}', columns: [id, size]}
          - {table: accounts, key: '/balances/{id}'}
          - {table: marks, key: '/marks/{id}'}
      """;

  @AutoClose private static final ResourceStack RESOURCES = new ResourceStack();
  private static PostgresServer server;
  private static TestDatabase database;
  private static Path config;
  private static PostgresCluster cluster;
  private static int markCount;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    server = RESOURCES.push(new PostgresServer());
    database = server.createDatabase("shard0");
    database.execute(SCHEMA);
    config = PostgresCluster.writeConfig(directory, List.of(database), "postgres", SETTINGS);
    cluster = RESOURCES.push(PostgresCluster.start(config, 1, 1));
  }

  @Test
  @ExpectedToFail(
      value = "A transaction's size is extrapolated from the mean of its first rows",
      withExceptions = AssertionError.class)
  void smallTransactionWhoseFirstRowsAreLargeIsStoredInOneWrite() throws Exception {
    long splitCount = cluster.getCounter("split_transactions");

    commitAndWait(
        """
        INSERT INTO documents SELECT generate_series(1, 3), (SELECT string_agg(md5(id::text), '') FROM generate_series(1, 12500) id);
        INSERT INTO prices SELECT generate_series(1, 100)
        """);

    assertThat(cluster.getCounter("split_transactions")).isEqualTo(splitCount);
  }

  @Test
  @ExpectedToFail(
      value = "Any new sort key counts as a removal and an insertion",
      withExceptions = AssertionError.class)
  void changeOfAHiddenSortColumnThatKeepsTheOrderKeepsTheVersion() throws Exception {
    commitAndWait("INSERT INTO bids VALUES (1, 10, 0), (2, 20, 0)");
    String version = readVersion("/book");

    commitAndWait("UPDATE bids SET placed_at = 1 WHERE id = 1");

    assertThat(readVersion("/book")).isEqualTo(version);
  }

  @Test
  @ExpectedToFail(
      value = "Without the event triggers, the catalog looks as if the rows had been rewritten",
      withExceptions = AssertionError.class)
  void newDefaultBesideARewriteForAnUnservedColumnCopiesNothing() throws Exception {
    commitAndWait("INSERT INTO lots VALUES (1, 1, 1)");
    long copyCount = cluster.countCopies();

    commitAndWait("ALTER TABLE lots ALTER size SET DEFAULT 2, ALTER remark TYPE bigint");

    assertThat(cluster.countCopies()).isEqualTo(copyCount);
  }

  @Test
  @ExpectedToFail(
      value = "Without the event triggers, the published table has no replica identity meanwhile",
      withExceptions = AssertionError.class)
  void migrationCanUpdateRowsBetweenTwoPrimaryKeys() throws Exception {
    commitAndWait("INSERT INTO accounts VALUES (1, 0)");

    assertThatCode(
            () ->
                commitAndWait(
                    """
                    ALTER TABLE accounts DROP CONSTRAINT accounts_pkey;
                    UPDATE accounts SET balance = 1;
                    ALTER TABLE accounts ADD PRIMARY KEY (id)
                    """))
        .doesNotThrowAnyException();
  }

  @Test
  @ExpectedToFail(
      value = "An unlimited max_slot_wal_keep_size is only a warning",
      withExceptions = AssertionError.class)
  void checkRefusesAServerWhoseDiskAStoppedOriginCanFill() {
    assertThat(Candor.run("postgres", "check", "--config", config).stdout())
        .contains("ERROR max_slot_wal_keep_size");
  }

  @Test
  @ExpectedToFail(
      value = "A dead standby looks like one that is cut off and promoted",
      withExceptions = AssertionError.class)
  void shardIsServedAfterTheLossOfAListedStandby(@TempDir Path directory) throws Exception {
    try (var primary = new PostgresServer();
        var standby = primary.createStandby();
        var nodes = StandbyFixtures.startCluster(directory, primary, standby)) {
      standby.killServer();
      Thread.sleep(Duration.ofSeconds(10));

      assertThat(nodes.readKey(StandbyFixtures.KEY).statusCode()).isEqualTo(200);
    }
  }

  /**
   * Each table costs about 25 round trips, so the checks need about 20 s. That is twice the {@code
   * wal_sender_timeout} that the proxy substitutes.
   */
  @Test
  void slowReconnectEnds(@TempDir Path directory) throws Exception {
    TestDatabase distant = server.createDatabase("distant");
    List<String> tables = IntStream.range(0, 20).mapToObj(index -> "t" + index).toList();
    for (String table : tables) {
      distant.execute(
          "CREATE TABLE %1$s (id int PRIMARY KEY); INSERT INTO %1$s VALUES (1)".formatted(table));
    }
    String settings =
        "  tables: " + tables.stream().map("{table: %1$s, key: '/%1$s/{id}'}"::formatted).toList();
    Path distantConfig =
        PostgresCluster.writeConfig(directory, List.of(distant), "postgres", settings);
    var isTimeoutReplaced = new AtomicBoolean();
    UnaryOperator<String> editor =
        text -> {
          String edited = text.replace("wal_sender_timeout = '30s'", "wal_sender_timeout = '10s'");
          isTimeoutReplaced.compareAndSet(false, !edited.equals(text));
          return edited;
        };
    try (var proxy = new DelayingProxy(server.getPort(), editor)) {
      Files.writeString(
          distantConfig,
          Files.readString(distantConfig).replace(":" + server.getPort(), ":" + proxy.getPort()));
      try (var nodes = PostgresCluster.start(distantConfig, 1, 1)) {
        nodes.awaitBody("/t0/1", "{\"id\":1}");
        assertThat(isTimeoutReplaced).isTrue();
        long startNanos = System.nanoTime();
        proxy.setDelay(Duration.ofMillis(40));
        distant.execute(
            "SELECT pg_terminate_backend(active_pid, 10000) FROM pg_replication_slots WHERE database = 'distant'");
        distant.execute("INSERT INTO t0 VALUES (2)");

        await()
            .atMost(Duration.ofMinutes(2))
            .until(() -> !listTimeouts().isEmpty() || nodes.readKey("/t0/2").statusCode() == 200);

        assertThat(listTimeouts()).isEmpty();
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
            .as("the reconnect must outlast wal_sender_timeout; add tables if it is faster")
            .isGreaterThan(Duration.ofSeconds(15));
      }
    }
  }

  private static List<String> listTimeouts() throws IOException {
    return Files.readAllLines(server.getDataDirectory().resolveSibling("server.log")).stream()
        .filter(line -> line.contains("due to replication timeout"))
        .toList();
  }

  /** Returns once the edge has the transaction, and no table is withheld. */
  private static void commitAndWait(String sql) throws SQLException {
    database.execute(sql);
    database.execute("INSERT INTO marks VALUES (" + ++markCount + ")");
    cluster.awaitBody("/marks/" + markCount, "{\"id\":" + markCount + "}");
    cluster.awaitFence();
    cluster.awaitAllTables();
  }

  private static String readVersion(String key) {
    return await()
        .atMost(PostgresCluster.TIMEOUT)
        .until(() -> cluster.readKey(key), response -> response.statusCode() == 200)
        .headers()
        .firstValue("Candor-Version")
        .orElseThrow();
  }
}
