package dev.candor.cli.postgres;

import static dev.candor.cli.postgres.StandbyFixtures.KEY;
import static dev.candor.cli.postgres.StandbyFixtures.awaitProblem;
import static dev.candor.cli.postgres.StandbyFixtures.ignoreStandby;
import static dev.candor.cli.postgres.StandbyFixtures.prepareDatabase;
import static dev.candor.cli.postgres.StandbyFixtures.promoteAndUpdate;
import static dev.candor.cli.postgres.StandbyFixtures.startCluster;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.candor.cli.Candor;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Standbys that the URL does not list. */
class PostgresUnlistedStandbyIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void primaryThatLostAnUnlistedStandbyIsRefusedEvenIfItIsWritten() throws Exception {
    try (var primary = new PostgresServer();
        var standby = primary.createStandby()) {
      Path config = prepareDatabase(directory, primary);
      TestDatabase database = new TestDatabase(primary, "shard0");
      try (var cluster = startCluster(config, List.of())) {
        assertThat(Candor.run("postgres", "check", "--config", config).stdout())
            .contains("lacks some of the standbys [standby]");
        standby.killServer();
        cluster.assertRefusedAfterLease(KEY);
        for (int count = 0; count < 5; count++) {
          database.execute("SELECT pg_sleep(0.1); UPDATE items SET value = 'old'");
          assertThat(cluster.readKey(KEY).statusCode()).isEqualTo(503);
        }
        standby.startServer();
        cluster.awaitBody(KEY, PostgresCluster.formatItem(1, "old"));
        promoteAndUpdate(standby);
        cluster.assertRefusedAfterLease(KEY);
        cluster.nodes().getControl().killNode("origin-0");
        cluster.nodes().getControl().startNode("origin-0");
        await()
            .atMost(PostgresCluster.TIMEOUT)
            .ignoreExceptions()
            .until(
                () ->
                    cluster
                        .nodes()
                        .getAdmin(cluster.nodes().getOrigin(0), "/status")
                        .body()
                        .contains("may have been promoted"));
        cluster.assertRefusedAfterLease(KEY);
      }
      ignoreStandby(config, "standby");
      try (var cluster = PostgresCluster.start(config, 1, 1)) {
        cluster.awaitBody(KEY, PostgresCluster.formatItem(1, "old"));
      }
    }
  }

  @Test
  void promotionOfAStandbyOfAListedStandbyStopsTheFences() throws Exception {
    try (var primary = new PostgresServer();
        var listed = primary.createStandby();
        var cascaded = listed.createStandby();
        var cluster = startCluster(directory, primary, listed)) {
      promoteAndUpdate(cascaded);
      cluster.assertRefusedAfterLease(KEY);
    }
  }

  @Test
  @ExpectedToFail(
      value = "The primary cannot tell two standbys with one name, address and slot apart",
      withExceptions = AssertionError.class)
  void newStandbyWithTheNameOfAPromotedOneDoesNotResumeTheFences() throws Exception {
    try (var primary = new PostgresServer();
        var standby = primary.createStandby();
        var cluster = startCluster(directory, primary)) {
      promoteAndUpdate(standby);
      try (var _ = primary.createStandby()) {
        for (int count = 0; count < 30; count++) {
          cluster.assertRefusedAfterLease(KEY);
        }
      }
    }
  }

  @Test
  void newStandbyWithTheNameOfAPromotedOneAndAnotherSlotDoesNotResumeTheFences() throws Exception {
    try (var primary = new PostgresServer()) {
      Path config = prepareDatabase(directory, primary);
      TestDatabase database = new TestDatabase(primary, "shard0");
      database.execute(
          "SELECT pg_create_physical_replication_slot(name) FROM unnest('{first,second}'::text[]) name");
      try (var standby = primary.createStandby("primary_slot_name = first");
          var cluster = startCluster(config, List.of())) {
        promoteAndUpdate(standby);
        try (var _ = primary.createStandby("primary_slot_name = second")) {
          awaitProblem(cluster, "with the slot first has stopped replicating");
          for (int count = 0; count < 5; count++) {
            cluster.assertRefusedAfterLease(KEY);
          }
        }
      }
    }
  }

  /** Like one that restores from an archive, this standby leaves no trace on the primary. */
  @Test
  @ExpectedToFail(
      value = "No listed host shows a standby that has not been connected to one",
      withExceptions = AssertionError.class)
  void promotionOfAStandbyOfAnUnlistedStandbyStopsTheFences() throws Exception {
    try (var primary = new PostgresServer()) {
      Path config = prepareDatabase(directory, primary);
      try (var unlisted = primary.createStandby();
          var cascaded = unlisted.createStandby();
          var cluster = startCluster(config, List.of())) {
        promoteAndUpdate(cascaded);
        cluster.assertRefusedAfterLease(KEY);
      }
    }
  }
}
