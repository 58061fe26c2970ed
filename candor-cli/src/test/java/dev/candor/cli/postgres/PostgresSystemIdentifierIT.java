package dev.candor.cli.postgres;

import static dev.candor.cli.postgres.StandbyFixtures.KEY;
import static dev.candor.cli.postgres.StandbyFixtures.assertCheckFails;
import static dev.candor.cli.postgres.StandbyFixtures.awaitProblem;
import static dev.candor.cli.postgres.StandbyFixtures.formatHost;
import static dev.candor.cli.postgres.StandbyFixtures.listHost;
import static dev.candor.cli.postgres.StandbyFixtures.prepareDatabase;
import static dev.candor.cli.postgres.StandbyFixtures.promoteAndUpdate;
import static dev.candor.cli.postgres.StandbyFixtures.reloadSettings;
import static dev.candor.cli.postgres.StandbyFixtures.startCluster;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Hosts that belong to another database system. */
class PostgresSystemIdentifierIT {
  private static final String FOREIGN_ROW = "UPDATE items SET value = 'foreign'";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void promotedStandbyOfAnotherSystemIsNeverServed() throws Exception {
    try (var own = new PostgresServer();
        var other = new PostgresServer()) {
      prepareDatabase(directory, other);
      Path config = prepareDatabase(directory, own);
      try (var foreign = other.createStandby()) {
        try (var cluster = startCluster(config, List.of())) {
          listHost(config, foreign);
          cluster.nodes().getControl().killNode("origin-0");
          cluster.nodes().getControl().startNode("origin-0");
          promoteAndUpdate(foreign);
          for (int count = 0; count < 3; count++) {
            cluster.assertRefusedAfterLease(KEY);
          }
          awaitProblem(cluster, "system identifier");
          assertCheckFails(config, "system_identifier");
          reloadSettings(cluster, config, formatHost(foreign), "");
          cluster.assertFresh(KEY, PostgresCluster.formatItem(1, "old"));
        }
      }
    }
  }

  /** The other system has the lower timeline, like a logical replica after an earlier failover. */
  @Test
  void cutoverToAnotherSystemNeedsItsIdentifier() throws Exception {
    try (var first = new PostgresServer();
        var own = first.createStandby();
        var other = new PostgresServer()) {
      new TestDatabase(own, "postgres").execute("SELECT pg_promote()");
      prepareDatabase(directory, other);
      TestDatabase otherDatabase = new TestDatabase(other, "shard0");
      otherDatabase.execute(FOREIGN_ROW);
      Path config = prepareDatabase(directory, own);
      try (var cluster = startCluster(config, List.of())) {
        listHost(config, other);
        reloadSettings(cluster);
        cluster.assertRefusedAfterLease(KEY);
        reloadSettings(cluster, config, "127.0.0.1:" + own.getPort() + ",", "");
        awaitProblem(cluster, "postgres.system_identifiers");
        cluster.nodes().getControl().killNode("origin-0");
        cluster.nodes().getControl().startNode("origin-0");
        awaitProblem(cluster, "postgres.system_identifiers");
        cluster.assertRefusedAfterLease(KEY);

        String identifier =
            otherDatabase.queryText("SELECT system_identifier FROM pg_control_system()");
        reloadSettings(
            cluster,
            config,
            "  tables:",
            "  system_identifiers: {0: " + identifier + "}\n  tables:");
        cluster.assertFresh(KEY, PostgresCluster.formatItem(1, "foreign"));
        reloadSettings(cluster, config, identifier, "1");
        cluster.assertRefusedAfterLease(KEY);
        assertCheckFails(config, "system_identifier");
        reloadSettings(cluster, config, "{0: 1}", "{}");
        cluster.awaitBody(KEY, PostgresCluster.formatItem(1, "foreign"));
      }
    }
  }

  @Test
  void reloadWithAnotherDatabaseNameChangesNothing() throws Exception {
    try (var server = new PostgresServer()) {
      Path config = prepareDatabase(directory, server);
      try (var cluster = startCluster(config, List.of())) {
        reloadSettings(cluster, config, "/shard0", "/postgres");
        assertThat(cluster.nodes().readLog("origin-0"))
            .contains("Cannot reload", "postgres.shards");
        new TestDatabase(server, "shard0")
            .execute(
                "SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots; UPDATE items SET value = 'new'");
        cluster.assertFresh(KEY, PostgresCluster.formatItem(1, "new"));
      }
    }
  }
}
