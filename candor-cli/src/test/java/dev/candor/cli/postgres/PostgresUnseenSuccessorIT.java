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
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.candor.cli.Candor;
import dev.candor.cli.cluster.ClusterManifest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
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
  void unseenSlotRefusesTheShardAfterASnapshot() throws Exception {
    try (var primary = new PostgresServer();
        var cluster = startCluster(directory, primary)) {
      createUnseenSlot(
          primary,
          cluster,
          "SELECT pg_terminate_backend(pid, 30000) FROM pg_stat_activity WHERE starts_with(application_name, 'candor')",
          "SELECT pg_replication_slot_advance(slot_name, pg_current_wal_lsn()) FROM pg_replication_slots WHERE slot_type = 'logical'");

      awaitProblem(cluster, "the slot 'unseen' was used");
      cluster.assertRefusedAfterLease(KEY);
      assertThat(cluster.getCounter("snapshots")).isEqualTo(2);
    }
  }

  /** {@code pg_drop_replication_slot} acquires the slot too, but too briefly for a test. */
  @Test
  void slotThatWasUnseenDuringAPauseRefusesTheShardWhileAnSqlFunctionAcquiresIt() throws Exception {
    try (var primary = new PostgresServer();
        var cluster = startCluster(directory, primary)) {
      createUnseenSlot(primary, cluster);
      awaitProblem(cluster, "the slot 'unseen' was used");

      new TestDatabase(primary, "shard0")
          .execute(
              """
              DO $$BEGIN WHILE clock_timestamp() < now() + interval '2s' LOOP
                PERFORM pg_replication_slot_advance('unseen', pg_current_wal_lsn()) FROM generate_series(1, 1000);
              END LOOP; END$$
              """);

      cluster.assertRefusedAfterLease(KEY);
    }
  }

  /** A standby that is promoted before it reports a position leaves such a slot. */
  @Test
  void slotWithoutAPositionThatAppearsBetweenTwoSessionsRefusesTheShard() throws Exception {
    try (var primary = new PostgresServer();
        var cluster = startCluster(directory, primary)) {
      cluster.awaitFence();
      cluster.nodes().getControl().pauseNode("origin-0");
      TestDatabase database = new TestDatabase(primary, "shard0");
      database.execute(
          "SELECT pg_terminate_backend(pid, 30000) FROM pg_stat_activity WHERE starts_with(application_name, 'candor')");
      database.execute("SELECT pg_create_physical_replication_slot('unseen')");
      cluster.nodes().getControl().resumeNode("origin-0");

      awaitProblem(cluster, "the slot 'unseen' was used");
      cluster.assertRefusedAfterLease(KEY);
    }
  }

  @Test
  void slotThatAdvancesWithinAShortPauseRefusesTheShard() throws Exception {
    try (var primary = new PostgresServer()) {
      Path config = prepareDatabase(directory, primary);
      TestDatabase database = new TestDatabase(primary, "shard0");
      database.execute("SELECT pg_create_physical_replication_slot('unseen', true)");
      try (var cluster = startCluster(config, List.of())) {
        cluster.awaitFence();
        cluster.nodes().getControl().pauseNode("origin-0");
        Thread.sleep(Duration.ofMillis(300));
        database.execute("SELECT pg_replication_slot_advance('unseen', pg_current_wal_lsn())");
        Thread.sleep(Duration.ofMillis(300));
        cluster.nodes().getControl().resumeNode("origin-0");

        awaitProblem(cluster, "the slot 'unseen' was used");
        cluster.assertRefusedAfterLease(KEY);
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

  /** Pauses the origin meanwhile, and runs {@code statements} before it resumes. */
  private static void createUnseenSlot(
      PostgresServer primary, PostgresCluster cluster, String... statements) throws Exception {
    cluster.awaitFence();
    cluster.nodes().getControl().pauseNode("origin-0");
    TestDatabase database = new TestDatabase(primary, "shard0");
    Thread.sleep(Duration.ofMillis(1_100)); // Exceeds the interval of the slots' polls.
    // The slot reserves the WAL from the last checkpoint.
    database.execute("SELECT pg_logical_emit_message(true, 'padding', '')");
    database.execute("CHECKPOINT");
    database.execute("SELECT pg_create_physical_replication_slot('unseen', true)");
    for (String statement : statements) {
      database.execute(statement);
    }
    cluster.nodes().getControl().resumeNode("origin-0");
  }
}
