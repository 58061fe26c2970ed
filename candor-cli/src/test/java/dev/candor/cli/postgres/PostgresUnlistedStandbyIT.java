package dev.candor.cli.postgres;

import static dev.candor.cli.postgres.StandbyFixtures.KEY;
import static dev.candor.cli.postgres.StandbyFixtures.assertCheckFails;
import static dev.candor.cli.postgres.StandbyFixtures.awaitProblem;
import static dev.candor.cli.postgres.StandbyFixtures.ignoreStandby;
import static dev.candor.cli.postgres.StandbyFixtures.listHost;
import static dev.candor.cli.postgres.StandbyFixtures.listStandby;
import static dev.candor.cli.postgres.StandbyFixtures.prepareDatabase;
import static dev.candor.cli.postgres.StandbyFixtures.promoteAndUpdate;
import static dev.candor.cli.postgres.StandbyFixtures.reloadSettings;
import static dev.candor.cli.postgres.StandbyFixtures.startClusterBesideUnlistedStandby;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Standbys that the URL does not list. */
class PostgresUnlistedStandbyIT {
  private static final String PROBLEM = "the standby 'standby' is not";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void unlistedStandbyStopsTheFencesUntilItIsIgnored() throws Exception {
    try (var primary = new PostgresServer();
        var standby = primary.createStandby()) {
      Path config = prepareDatabase(directory, primary);
      TestDatabase database = new TestDatabase(primary, "shard0");
      assertCheckFails(config, "unlisted_standby");
      try (var cluster = startClusterBesideUnlistedStandby(config)) {
        awaitProblem(cluster, PROBLEM);
        promoteAndUpdate(standby);
        cluster.assertRefusedAfterLease(KEY);
        for (int count = 0; count < 5; count++) {
          database.execute("SELECT pg_sleep(0.1); UPDATE items SET value = 'old'");
          assertThat(cluster.readKey(KEY).statusCode()).isEqualTo(503);
        }
        cluster.nodes().getControl().killNode("origin-0");
        cluster.nodes().getControl().startNode("origin-0");
        awaitProblem(cluster, PROBLEM);
        cluster.assertRefusedAfterLease(KEY);
        ignoreStandby(config, "standby");
        reloadSettings(cluster);
        cluster.awaitBody(KEY, PostgresCluster.formatItem(1, "old"));
      }
    }
  }

  /** Both standbys have the same row in {@code pg_stat_replication}. */
  @Test
  void newStandbyWithTheNameOfAPromotedOneDoesNotResumeTheFences() throws Exception {
    try (var primary = new PostgresServer();
        var standby = primary.createStandby()) {
      Path config = prepareDatabase(directory, primary);
      try (var cluster = startClusterBesideUnlistedStandby(config)) {
        awaitProblem(cluster, PROBLEM);
        promoteAndUpdate(standby);
        try (var _ = primary.createStandby()) {
          for (int count = 0; count < 3; count++) {
            cluster.assertRefusedAfterLease(KEY);
          }
          awaitProblem(cluster, PROBLEM);
          listHost(config, standby);
          reloadSettings(cluster);
          cluster.assertFresh(KEY, PostgresCluster.formatItem(1, "new"));
        }
      }
    }
  }

  /** All three standbys have one name and one address, and no slot. */
  @Test
  void standbysOfAListedStandbyMustBeListedToo() throws Exception {
    try (var primary = new PostgresServer();
        var listed = primary.createStandby();
        var first = listed.createStandby();
        var second = first.createStandby()) {
      Path config = prepareDatabase(directory, primary);
      listStandby(config, listed);
      try (var cluster = startClusterBesideUnlistedStandby(config)) {
        awaitProblem(cluster, PROBLEM);
        listStandby(config, first);
        reloadSettings(cluster);
        cluster.assertRefusedAfterLease(KEY);
        promoteAndUpdate(second);
        cluster.assertRefusedAfterLease(KEY);
        awaitProblem(cluster, PROBLEM);
      }
    }
  }
}
