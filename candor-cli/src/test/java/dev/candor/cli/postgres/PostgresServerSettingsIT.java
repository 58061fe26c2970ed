package dev.candor.cli.postgres;

import static dev.candor.cli.postgres.StandbyFixtures.KEY;
import static dev.candor.cli.postgres.StandbyFixtures.assertCheckFails;
import static dev.candor.cli.postgres.StandbyFixtures.awaitProblem;
import static dev.candor.cli.postgres.StandbyFixtures.prepareDatabase;
import static dev.candor.cli.postgres.StandbyFixtures.startCluster;
import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.cli.Candor;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Settings of the database under which an origin cannot keep its promises. */
class PostgresServerSettingsIT {
  private static final String READ_ONLY = "default_transaction_read_only";

  private record Setting(String scope, String name, String value) {}

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void shardIsRefusedWhileAnUnsafeSettingIsInForce() throws Exception {
    try (var server = new PostgresServer()) {
      Path config = prepareDatabase(directory, server);
      try (var cluster = startCluster(config, List.of());
          Connection admin = new TestDatabase(server, "postgres").openConnection()) {
        TestDatabase.execute(admin, "SET default_transaction_read_only = off");
        for (Setting setting :
            List.of(
                new Setting("SYSTEM", READ_ONLY, "on"),
                new Setting("DATABASE shard0", READ_ONLY, "on"),
                new Setting("SYSTEM", "fsync", "off"),
                new Setting("SYSTEM", "synchronous_commit", "off"))) {
          String statement = "ALTER " + setting.scope + " %s " + setting.name;
          TestDatabase.execute(admin, statement.formatted("SET") + " = " + setting.value);
          TestDatabase.execute(admin, "SELECT pg_reload_conf()");
          if (setting.name.equals(READ_ONLY)) {
            cluster.assertRefusedAfterLease(KEY);
          }
          awaitProblem(cluster, setting.name + " is " + setting.value);
          assertCheckFails(config, setting.name);
          assertThat(cluster.readKey(KEY).statusCode()).isEqualTo(503);
          TestDatabase.execute(admin, statement.formatted("RESET"));
          TestDatabase.execute(admin, "SELECT pg_reload_conf()");
          cluster.awaitBody(KEY, PostgresCluster.formatItem(1, "old"));
        }
      }
    }
  }

  @Test
  void roleWhoseDefaultIsReadOnlyIsServed() throws Exception {
    try (var server = new PostgresServer()) {
      Path config = prepareDatabase(directory, server);
      TestDatabase database = new TestDatabase(server, "shard0");
      database.execute(
          "CREATE ROLE candor LOGIN SUPERUSER; ALTER ROLE candor SET default_transaction_read_only = on");
      Files.writeString(config, Files.readString(config).replace("user=postgres", "user=candor"));
      Candor.Result result = Candor.run("postgres", "check", "--config", config);
      assertThat(result.exitCode()).as(result.toString()).isZero();
      try (var cluster = startCluster(config, List.of())) {
        database.execute("UPDATE items SET value = 'new'");
        cluster.assertFresh(KEY, PostgresCluster.formatItem(1, "new"));
      }
    }
  }

  @Test
  void settingOfTheOriginsRoleDoesNotHideAReadOnlyServer() throws Exception {
    try (var server = new PostgresServer()) {
      Path config = prepareDatabase(directory, server);
      TestDatabase database = new TestDatabase(server, "shard0");
      database.execute(
          """
          CREATE ROLE candor LOGIN REPLICATION; ALTER TABLE items OWNER TO candor;
          GRANT CREATE ON DATABASE shard0 TO candor; ALTER ROLE candor SET default_transaction_read_only = on
          """);
      Files.writeString(config, Files.readString(config).replace("user=postgres", "user=candor"));
      assertCheckFails(config, READ_ONLY);
      database.execute("GRANT EXECUTE ON FUNCTION pg_show_all_file_settings TO candor");
      try (var cluster = startCluster(config, List.of())) {
        database.execute("ALTER SYSTEM SET default_transaction_read_only = on");
        database.execute("SELECT pg_reload_conf()");
        cluster.assertRefusedAfterLease(KEY);
        awaitProblem(cluster, READ_ONLY + " is on");
      }
    }
  }

  @Test
  void settingOfTheOriginsRoleDoesNotHideAsynchronousCommits() throws Exception {
    try (var server = new PostgresServer("synchronous_commit = off")) {
      Path config = prepareDatabase(directory, server);
      TestDatabase database = new TestDatabase(server, "shard0");
      database.execute(
          """
          CREATE ROLE candor LOGIN REPLICATION; ALTER TABLE items OWNER TO candor;
          GRANT CREATE ON DATABASE shard0 TO candor; ALTER ROLE candor IN DATABASE shard0 SET synchronous_commit = on
          """);
      Files.writeString(config, Files.readString(config).replace("user=postgres", "user=candor"));
      assertCheckFails(config, "synchronous_commit");
      database.execute("ALTER ROLE candor SUPERUSER");
      assertCheckFails(config, "synchronous_commit");

      database.execute("ALTER DATABASE shard0 SET synchronous_commit = on");
      try (var cluster = startCluster(config, List.of())) {
        database.execute("ALTER DATABASE shard0 RESET synchronous_commit");
        awaitProblem(cluster, "synchronous_commit is off");
      }
    }
  }

  @Test
  void asynchronousCommitIsAllowedForARoleThatHasItOnlyInOtherDatabases() throws Exception {
    try (var server = new PostgresServer()) {
      Path config = prepareDatabase(directory, server);
      TestDatabase database = new TestDatabase(server, "shard0");
      database.execute(
          """
          CREATE ROLE team; CREATE ROLE outsider LOGIN; CREATE ROLE loader LOGIN;
          REVOKE CONNECT ON DATABASE shard0 FROM PUBLIC; GRANT CONNECT ON DATABASE shard0 TO team, loader;
          ALTER ROLE team SET synchronous_commit = off; ALTER ROLE outsider SET synchronous_commit = off;
          ALTER ROLE loader SET synchronous_commit = off; ALTER ROLE loader IN DATABASE shard0 SET work_mem = 4096
          """);
      assertCheckFails(config, "synchronous_commit");
      database.execute("ALTER ROLE loader IN DATABASE shard0 SET synchronous_commit = on");
      Candor.Result result = Candor.run("postgres", "check", "--config", config);
      assertThat(result.exitCode()).as(result.toString()).isZero();
    }
  }

  @Test
  void generatedColumnThatTheWalLacksMustBeLeftOut() throws Exception {
    try (var server = new PostgresServer()) {
      Path config = prepareDatabase(directory, server);
      TestDatabase database = new TestDatabase(server, "shard0");
      boolean hasVirtualColumns =
          Integer.parseInt(database.queryText("SHOW server_version_num")) >= 180_000;
      database.execute(
          "ALTER TABLE items ADD twice int GENERATED ALWAYS AS (2 * id) "
              + (hasVirtualColumns ? "VIRTUAL" : "STORED"));
      assertCheckFails(config, "generated_column");
      Files.writeString(
          config,
          Files.readString(config).replace("      key:", "      columns: [id, value]\n      key:"));
      try (var cluster = PostgresCluster.start(config, 1, 1)) {
        cluster.awaitBody(KEY, PostgresCluster.formatItem(1, "old"));
      }
    }
  }
}
