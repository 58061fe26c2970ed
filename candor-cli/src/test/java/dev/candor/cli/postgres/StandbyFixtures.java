package dev.candor.cli.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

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

  static void ignoreStandby(Path config, String name) throws IOException {
    Files.writeString(
        config,
        Files.readString(config)
            .replace("  tables:", "  ignored_standbys: [" + name + "]\n  tables:"));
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
    Files.writeString(
        config,
        Files.readString(config).replace("/shard0", ",127.0.0.1:" + standby.getPort() + "/shard0"));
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
