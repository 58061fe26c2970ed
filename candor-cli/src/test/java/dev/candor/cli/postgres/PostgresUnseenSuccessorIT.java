package dev.candor.cli.postgres;

import static dev.candor.cli.postgres.StandbyFixtures.KEY;
import static dev.candor.cli.postgres.StandbyFixtures.awaitProblem;
import static dev.candor.cli.postgres.StandbyFixtures.awaitRow;
import static dev.candor.cli.postgres.StandbyFixtures.ignoreStandby;
import static dev.candor.cli.postgres.StandbyFixtures.listStandby;
import static dev.candor.cli.postgres.StandbyFixtures.prepareDatabase;
import static dev.candor.cli.postgres.StandbyFixtures.promoteAndUpdate;
import static dev.candor.cli.postgres.StandbyFixtures.reloadSettings;
import static dev.candor.cli.postgres.StandbyFixtures.startCluster;
import static org.awaitility.Awaitility.await;

import dev.candor.cli.Candor;
import dev.candor.cli.cluster.ClusterManifest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A standby of which the leader's own settings and polls know nothing replaces a running primary.
 */
class PostgresUnseenSuccessorIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void standbyThatOnlyAFollowerListsIsFollowedAfterItsPromotion() throws Exception {
    try (var primary = new PostgresServer();
        var standby = primary.createStandby()) {
      Path config = prepareDatabase(directory, primary);
      String settings = Files.readString(config);
      ignoreStandby(config, "standby");
      try (var cluster = PostgresCluster.start(config, 1, 1, "--replicas=3")) {
        ClusterManifest.Node leader = cluster.awaitLeader(0);
        ClusterManifest.Node follower =
            cluster.nodes().getOrigins().stream()
                .filter(origin -> !origin.name().equals(leader.name()))
                .findFirst()
                .orElseThrow();
        Files.writeString(config, settings);
        listStandby(config, standby);
        Candor.run(new ProcessBuilder("sh", "-c", "kill -HUP " + follower.pid()));
        await()
            .atMost(PostgresCluster.TIMEOUT)
            .until(
                () ->
                    cluster.nodes().getAdmin(leader, "/status").body().contains("send it SIGHUP"));

        promoteAndUpdate(standby);

        cluster.assertFresh(KEY, PostgresCluster.formatItem(1, "new"));
      }
    }
  }

  @Test
  void slotThatWasUsedWhileNoOriginWasConnectedRefusesTheShardUntilItIsIgnored() throws Exception {
    try (var primary = new PostgresServer()) {
      Path config = prepareDatabase(directory, primary);
      TestDatabase database = new TestDatabase(primary, "shard0");
      database.execute("SELECT pg_create_physical_replication_slot('forgotten', true)");
      try (var cluster = startCluster(config, List.of())) {
        cluster.nodes().getControl().pauseNode("origin-0");
        database.execute("SELECT pg_create_physical_replication_slot('unseen')");
        try (var standby = primary.createStandby("primary_slot_name = unseen")) {
          awaitRow(
              primary, "SELECT restart_lsn FROM pg_replication_slots WHERE slot_name = 'unseen'");
          promoteAndUpdate(standby);
          cluster.nodes().getControl().resumeNode("origin-0");
          awaitProblem(cluster, "the slot 'unseen' was used");

          database.execute("SELECT pg_drop_replication_slot('unseen')");
          database.execute("SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots");
          cluster.assertRefusedAfterLease(KEY);

          ignoreStandby(config, "unseen");
          reloadSettings(cluster);
          cluster.awaitBody(KEY, PostgresCluster.formatItem(1, "old"));
        }
      }
    }
  }

  @Test
  @ExpectedToFail(
      "the primary has no trace of the standby, so it looks like one that never had any")
  void standbyWithoutASlotThatIsPromotedWhileNoOriginIsConnectedIsNoticed() throws Exception {
    try (var primary = new PostgresServer();
        var cluster = startCluster(directory, primary)) {
      cluster.nodes().getControl().pauseNode("origin-0");
      try (var standby = primary.createStandby()) {
        promoteAndUpdate(standby);
        cluster.nodes().getControl().resumeNode("origin-0");

        cluster.assertFresh(KEY, PostgresCluster.formatItem(1, "new"));
      }
    }
  }
}
