package dev.candor.cli.postgres;

import static dev.candor.cli.postgres.StandbyFixtures.KEY;
import static dev.candor.cli.postgres.StandbyFixtures.assertCheckFails;
import static dev.candor.cli.postgres.StandbyFixtures.awaitProblem;
import static dev.candor.cli.postgres.StandbyFixtures.awaitRow;
import static dev.candor.cli.postgres.StandbyFixtures.disconnectStandby;
import static dev.candor.cli.postgres.StandbyFixtures.formatHost;
import static dev.candor.cli.postgres.StandbyFixtures.ignoreStandby;
import static dev.candor.cli.postgres.StandbyFixtures.listStandby;
import static dev.candor.cli.postgres.StandbyFixtures.prepareDatabase;
import static dev.candor.cli.postgres.StandbyFixtures.promoteAndUpdate;
import static dev.candor.cli.postgres.StandbyFixtures.reloadSettings;
import static dev.candor.cli.postgres.StandbyFixtures.renameStandby;
import static dev.candor.cli.postgres.StandbyFixtures.setAuthenticationMethod;
import static dev.candor.cli.postgres.StandbyFixtures.startCluster;
import static dev.candor.cli.postgres.StandbyFixtures.startClusterBesideUnlistedStandby;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.candor.checker.Promise;
import dev.candor.cli.Candor;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** What a standby in the URL proves by its answers. */
class PostgresListedStandbyIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void listedStandbyThatAnswersNeedNotReplicate() throws Exception {
    try (var primary = new PostgresServer();
        var standby = primary.createStandby();
        var cluster = startCluster(directory, primary, standby)) {
      TestDatabase database = new TestDatabase(primary, "shard0");
      disconnectStandby(standby);
      await()
          .atMost(PostgresCluster.TIMEOUT)
          .until(
              () ->
                  database.queryText(
                          "SELECT pid FROM pg_stat_replication WHERE application_name = 'standby'")
                      == null);
      cluster.nodes().getControl().killNode("origin-0");
      database.execute("UPDATE items SET value = 'unreplicated'");
      cluster.nodes().getControl().startNode("origin-0");
      cluster.assertFresh(KEY, PostgresCluster.formatItem(1, "unreplicated"));
      promoteAndUpdate(standby);
      cluster.acceptLoss(KEY);
      cluster.assertFresh(KEY, PostgresCluster.formatItem(1, "new"));
    }
  }

  @Test
  void listedStandbyDoesNotVouchForItsUnlistedUpstreamOfTheSameName() throws Exception {
    try (var primary = new PostgresServer();
        var unlisted = primary.createStandby();
        var listed = unlisted.createStandby()) {
      Path config = prepareDatabase(directory, primary);
      listStandby(config, listed);
      assertCheckFails(config, "unlisted_standby");
      try (var cluster = startClusterBesideUnlistedStandby(config)) {
        awaitProblem(cluster, "the standby 'standby' is not");
        disconnectStandby(listed);
        promoteAndUpdate(unlisted);
        cluster.assertRefusedAfterLease(KEY);
      }
    }
  }

  @Test
  void plannedRestartOfAListedStandbyRefusesNoRead() throws Exception {
    try (var primary = new PostgresServer();
        var standby = primary.createStandby()) {
      Path config = prepareDatabase(directory, primary);
      try (var cluster = startCluster(config, List.of(standby))) {
        TestDatabase database = new TestDatabase(primary, "shard0");
        String senderQuery = "SELECT active_pid FROM pg_replication_slots";
        String senderPid = database.queryText(senderQuery);
        String originalSettings = Files.readString(config);
        ignoreStandby(config, "standby");
        reloadSettings(cluster, config, formatHost(standby), "");
        standby.killServer();
        assertServedAfterLease(cluster);
        standby.startServer();
        awaitRow(standby, "SELECT pid FROM pg_stat_wal_receiver WHERE status = 'streaming'");
        Files.writeString(config, originalSettings);
        reloadSettings(cluster);
        assertServedAfterLease(cluster);
        assertThat(database.queryText(senderQuery)).isEqualTo(senderPid);
        promoteAndUpdate(standby);
        cluster.assertFresh(KEY, PostgresCluster.formatItem(1, "new"));
      }
    }
  }

  @Test
  void formerNameOfAListedStandbyMustBeIgnoredOnce() throws Exception {
    try (var primary = new PostgresServer();
        var standby = primary.createStandby()) {
      Path config = prepareDatabase(directory, primary);
      ignoreStandby(config, "reports");
      try (var cluster = startCluster(config, List.of(standby))) {
        renameStandby(standby, primary, "reports");
        new TestDatabase(primary, "shard0").execute("UPDATE items SET value = 'renamed'");
        awaitProblem(cluster, "the standby 'standby' is not");
        reloadSettings(cluster, config, "[reports]", "[standby]");
        cluster.assertFresh(KEY, PostgresCluster.formatItem(1, "renamed"));
        reloadSettings(cluster, config, "[standby]", "[]");
        Thread.sleep(Duration.ofNanos(Promise.FRESHNESS_NANOS));
        assertThat(cluster.readKey(KEY).body()).isEqualTo(PostgresCluster.formatItem(1, "renamed"));
      }
    }
  }

  @Test
  void listedStandbyOnALaterTimelineStopsTheFences() throws Exception {
    try (var primary = new PostgresServer()) {
      Path config = prepareDatabase(directory, primary);
      try (var unlisted = primary.createStandby();
          var listed = unlisted.createStandby()) {
        ignoreStandby(config, "standby");
        try (var cluster = startCluster(config, List.of(listed))) {
          promoteAndUpdate(unlisted);
          awaitProblem(cluster, "does not answer as a standby of this timeline");
          cluster.assertRefusedAfterLease(KEY);
        }
      }
    }
  }

  @Test
  void promotedStandbyIsNotExpectedBecauseOfItsDeadUpstream() throws Exception {
    try (var primary = new PostgresServer()) {
      Path config = prepareDatabase(directory, primary);
      try (var upstream = primary.createStandby();
          var cascaded = upstream.createStandby()) {
        try (var cluster = startCluster(config, List.of(upstream, cascaded))) {
          upstream.killServer();
          primary.killServer();
          promoteAndUpdate(cascaded);
          awaitRow(cascaded, "SELECT pid FROM pg_stat_activity WHERE query ^@ '/* fence'");
          upstream.startServer();
          cluster.assertFresh(KEY, PostgresCluster.formatItem(1, "new"));
        }
      }
    }
  }

  /** No acknowledgement is expected of it, so only its silence stops the fences. */
  @Test
  void listedStandbyWithAnIgnoredNameMustAnswer() throws Exception {
    try (var primary = new PostgresServer();
        var standby = primary.createStandby()) {
      Path config = prepareDatabase(directory, primary);
      ignoreStandby(config, "standby");
      try (var cluster = startCluster(config, List.of(standby))) {
        standby.killServer();
        cluster.assertRefusedAfterLease(KEY);
      }
    }
  }

  /** An origin that cannot log in sees the same as one that is cut off from the standby. */
  @Test
  void listedStandbyThatDoesNotAnswerStopsTheFences() throws Exception {
    try (var primary = new PostgresServer();
        var standby = primary.createStandby()) {
      Path config = prepareDatabase(directory, primary);
      TestDatabase database = new TestDatabase(primary, "shard0");
      database.execute(
          "CREATE ROLE candor LOGIN REPLICATION; ALTER TABLE items OWNER TO candor; GRANT CREATE ON DATABASE shard0 TO candor");
      listStandby(config, standby);
      Files.writeString(config, Files.readString(config).replace("user=postgres", "user=candor"));
      String grant = "GRANT pg_read_all_stats TO candor;";
      awaitRow(primary, "SELECT replay_lsn FROM pg_stat_replication");
      String report = Candor.run("postgres", "check", "--config", config).stdout();
      database.execute(grant);
      try (var cluster = startCluster(config, List.of())) {
        setAuthenticationMethod(standby, "reject");
        promoteAndUpdate(standby);
        cluster.assertRefusedAfterLease(KEY);
        primary.killServer();
        setAuthenticationMethod(standby, "trust");
        cluster.assertFresh(KEY, PostgresCluster.formatItem(1, "new"));
        // The store remembers that the silent host is the former primary.
        cluster.nodes().getControl().killNode("origin-0");
        new TestDatabase(standby, "shard0").execute("UPDATE items SET value = 'restarted'");
        cluster.nodes().getControl().startNode("origin-0");
        cluster.assertFresh(KEY, PostgresCluster.formatItem(1, "restarted"));
      }
      assertThat(report).contains("NOT READY", grant);
    }
  }

  /** The primary shows the standby's progress to the role before the standby shows its receiver. */
  @Test
  void standbyThatReplaysAGrantLateIsOneStandby() throws Exception {
    try (var primary = new PostgresServer();
        var standby = primary.createStandby()) {
      Path config = prepareDatabase(directory, primary);
      TestDatabase database = new TestDatabase(primary, "shard0");
      database.execute(
          "CREATE ROLE candor LOGIN REPLICATION IN ROLE pg_read_all_stats; ALTER TABLE items OWNER TO candor; GRANT CREATE ON DATABASE shard0 TO candor");
      Files.writeString(config, Files.readString(config).replace("user=postgres", "user=candor"));
      try (var cluster = startCluster(config, List.of(standby))) {
        TestDatabase replica = new TestDatabase(standby, "shard0");
        database.execute("REVOKE pg_read_all_stats FROM candor");
        awaitRow(standby, "SELECT 1 WHERE NOT pg_has_role('candor', 'pg_read_all_stats', 'USAGE')");
        replica.execute("SELECT pg_wal_replay_pause()");
        awaitProblem(cluster, "GRANT pg_read_all_stats");
        database.execute("GRANT pg_read_all_stats TO candor");
        awaitProblem(cluster, "the standby 'standby' is not");
        cluster.assertRefusedAfterLease(KEY);
        replica.execute("SELECT pg_wal_replay_resume()");
        database.execute("UPDATE items SET value = 'granted'");
        cluster.awaitBody(KEY, PostgresCluster.formatItem(1, "granted"));
      }
    }
  }

  private static void assertServedAfterLease(PostgresCluster cluster) throws InterruptedException {
    for (int count = 0; count < 25; count++) {
      Thread.sleep(Duration.ofMillis(50));
      assertThat(cluster.readKey(KEY).body()).isEqualTo(PostgresCluster.formatItem(1, "old"));
    }
  }
}
