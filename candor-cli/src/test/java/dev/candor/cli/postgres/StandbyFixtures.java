package dev.candor.cli.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.candor.cli.Candor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;

/** The steps that the tests of standbys share. */
final class StandbyFixtures {
  static final String KEY = "/items/1";

  private StandbyFixtures() {}

  /** Prepares the database, and starts a cluster whose URL also has {@code listedStandbys}. */
  static PostgresCluster startCluster(
      Path directory, PostgresServer primary, PostgresServer... listedStandbys) throws Exception {
    return startCluster(prepareDatabase(directory, primary), List.of(listedStandbys));
  }

  /** Adds {@code listedStandbys} to the URL, and returns once the cluster serves the old row. */
  static PostgresCluster startCluster(Path config, List<PostgresServer> listedStandbys)
      throws IOException {
    for (PostgresServer standby : listedStandbys) {
      listStandby(config, standby);
    }
    PostgresCluster cluster = PostgresCluster.start(config, 1, 1);
    try {
      cluster.awaitBody(KEY, PostgresCluster.formatItem(1, "old"));
      return cluster;
    } catch (RuntimeException e) {
      cluster.close();
      throw e;
    }
  }

  /** A cluster starts only if its shard is served, so it ignores the standbys until then. */
  static PostgresCluster startClusterBesideUnlistedStandby(Path config) throws IOException {
    String settings = Files.readString(config);
    ignoreStandby(config, "standby");
    PostgresCluster cluster = startCluster(config, List.of());
    try {
      Files.writeString(config, settings);
      reloadSettings(cluster);
      return cluster;
    } catch (IOException | RuntimeException e) {
      cluster.close();
      throw e;
    }
  }

  static void ignoreStandby(Path config, String name) throws IOException {
    Files.writeString(
        config,
        Files.readString(config)
            .replace("  tables:", "  ignored_standbys: [" + name + "]\n  tables:"));
  }

  /** Replaces {@code oldText} in {@code config}, and returns once the origin has handled SIGHUP. */
  static void reloadSettings(PostgresCluster cluster, Path config, String oldText, String newText)
      throws IOException {
    assertThat(Files.readString(config)).contains(oldText);
    Files.writeString(config, Files.readString(config).replace(oldText, newText));
    reloadSettings(cluster);
  }

  static void reloadSettings(PostgresCluster cluster) throws IOException {
    int previousCount = countReloads(cluster);
    Candor.run(new ProcessBuilder("sh", "-c", "kill -HUP " + cluster.nodes().getOrigin(0).pid()));
    await().atMost(PostgresCluster.TIMEOUT).until(() -> countReloads(cluster) > previousCount);
  }

  private static int countReloads(PostgresCluster cluster) throws IOException {
    return cluster.nodes().readLog("origin-0").split("Reloaded |Cannot reload ", -1).length;
  }

  static void assertCheckFails(Path config, String expectedCause) {
    Candor.Result result = Candor.run("postgres", "check", "--config", config);
    assertThat(result.stdout()).contains("ERROR " + expectedCause + ":");
    assertThat(result.exitCode()).isEqualTo(1);
  }

  /** Ends the connections of the role {@code candor}, and accepts no new one. */
  static void rejectOrigins(PostgresServer server) throws IOException, SQLException {
    Path rules = server.getDataDirectory().resolve("pg_hba.conf");
    Files.writeString(rules, "host all candor all reject\n" + Files.readString(rules));
    new TestDatabase(server, "postgres")
        .execute(
            "SELECT pg_reload_conf(); SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'candor'");
  }

  /** Waits until {@code query} returns a row whose first column is not NULL. */
  static void awaitRow(PostgresServer server, String query) {
    await(query)
        .atMost(PostgresCluster.TIMEOUT)
        .until(() -> new TestDatabase(server, "shard0").queryText(query) != null);
  }

  static void listStandby(Path config, PostgresServer standby) throws IOException {
    await("the standby's copy of the row")
        .atMost(Duration.ofMinutes(1))
        .ignoreExceptionsInstanceOf(SQLException.class)
        // The division fails while the table is empty.
        .untilAsserted(
            () -> new TestDatabase(standby, "shard0").execute("SELECT 1 / count(*) FROM items"));
    listHost(config, standby);
  }

  static void listHost(Path config, PostgresServer server) throws IOException {
    Files.writeString(
        config, Files.readString(config).replace("/shard0", formatHost(server) + "/shard0"));
  }

  /** Returns the text that {@link #listHost} adds to the URL. */
  static String formatHost(PostgresServer server) {
    return ",127.0.0.1:" + server.getPort();
  }

  static void disconnectStandby(PostgresServer standby) throws SQLException {
    setConninfo(standby, "");
  }

  static void renameStandby(PostgresServer standby, PostgresServer upstream, String name)
      throws SQLException {
    setConninfo(
        standby,
        "host=127.0.0.1 port=" + upstream.getPort() + " user=postgres application_name=" + name);
    awaitRow(
        upstream,
        "SELECT replay_lsn FROM pg_stat_replication WHERE application_name = '" + name + "'");
  }

  private static void setConninfo(PostgresServer standby, String conninfo) throws SQLException {
    TestDatabase database = new TestDatabase(standby, "postgres");
    database.execute("ALTER SYSTEM SET primary_conninfo = '" + conninfo + "'");
    database.execute("SELECT pg_reload_conf()");
  }

  static void awaitProblem(PostgresCluster cluster, String expectedText) {
    await()
        .atMost(PostgresCluster.TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(cluster.nodes().getAdmin(cluster.nodes().getOrigin(0), "/status").body())
                    .contains(expectedText));
  }

  static void setAuthenticationMethod(PostgresServer server, String method)
      throws IOException, SQLException {
    Files.writeString(
        server.getDataDirectory().resolve("pg_hba.conf"),
        "host all candor 127.0.0.1/32 " + method + "\nhost all all 127.0.0.1/32 trust\n");
    server.killServer();
    server.startServer();
  }

  static Path prepareDatabase(Path directory, PostgresServer primary)
      throws SQLException, IOException {
    TestDatabase database = primary.createDatabase("shard0");
    database.execute(PostgresCluster.ITEM_SCHEMA + "INSERT INTO items VALUES (1, 'old')");
    return PostgresCluster.writeConfig(
        directory, List.of(database), "postgres", PostgresCluster.ITEM_SETTINGS);
  }

  static void promoteAndUpdate(PostgresServer standby) throws SQLException {
    TestDatabase promoted = new TestDatabase(standby, "shard0");
    promoted.execute("SELECT pg_promote()");
    promoted.execute("UPDATE items SET value = 'new'");
  }
}
