package dev.candor.cli.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.candor.cli.Candor;
import dev.candor.core.node.Role;
import dev.candor.server.admin.Json;
import dev.candor.server.config.ConfigLoader;
import dev.candor.server.security.CertificateAuthority;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code candor postgres check}. */
class PostgresCheckIT {
  @TempDir Path directory;

  @Test
  void printedStatementsPrepareADatabaseForAnUnprivilegedRole() throws Exception {
    try (PostgresServer server =
        new PostgresServer(
            "wal_level = replica", "synchronous_commit = off", "max_replication_slots = 0")) {
      TestDatabase database = server.createDatabase("shard0");
      database.execute(
          """
          CREATE ROLE candor LOGIN;
          REVOKE SELECT ON pg_proc FROM PUBLIC;
          CREATE UNLOGGED TABLE items (id int, value text);
          ALTER TABLE items ENABLE ROW LEVEL SECURITY;
          INSERT INTO items VALUES (1, 'first')
          """);
      Path config =
          PostgresCluster.writeConfig(
              directory, List.of(database), "candor", PostgresCluster.ITEM_SETTINGS);
      JsonNode report = runFailingCheck(config);
      assertThat(report.findValuesAsText("cause"))
          .containsExactlyInAnyOrder(
              "wal_level",
              "replication_privilege",
              "max_replication_slots",
              "synchronous_commit",
              "max_slot_wal_keep_size",
              "select_privilege",
              "row_security",
              "unlogged_table",
              "replica_identity",
              "ambiguous_key",
              "publication");
      applyFixes(database, report);
      database.execute("CHECKPOINT");
      server.killServer();
      server.startServer();
      Candor.Result result = Candor.run("postgres", "check", "--strict", "--config", config);
      assertThat(result.exitCode()).as(result.toString()).isZero();
      try (PostgresCluster cluster = PostgresCluster.start(config, 1, 1)) {
        database.execute("UPDATE items SET value = 'second'");
        cluster.assertFresh("/items/1", PostgresCluster.formatItem(1, "second"));
      }
    }
  }

  @Test
  void tablePartitionedByTimeIsMappedWithoutItsTimestamp() throws Exception {
    try (PostgresServer server = new PostgresServer()) {
      TestDatabase database = server.createDatabase("shard0");
      database.execute(
          """
          CREATE TABLE items (id int, at date, value text) PARTITION BY RANGE (at);
          CREATE TABLE items_2027 PARTITION OF items FOR VALUES FROM ('2027-01-01') TO ('2028-01-01');
          INSERT INTO items VALUES (1, '2027-01-09', 'first')
          """);
      Path config =
          PostgresCluster.writeConfig(
              directory, List.of(database), "postgres", PostgresCluster.ITEM_SETTINGS);
      applyFixes(database, runFailingCheck(config));
      try (PostgresCluster cluster = PostgresCluster.start(config, 1, 1)) {
        database.execute("UPDATE items SET value = 'second'");
        cluster.assertFresh("/items/1", "{\"id\":1,\"at\":\"2027-01-09\",\"value\":\"second\"}");
      }
    }
  }

  /** An access method with its own handler stands for one of an extension. */
  @Test
  void partitionOfAnotherAccessMethodIsRefused() throws Exception {
    try (PostgresServer server = new PostgresServer()) {
      TestDatabase database = server.createDatabase("shard0");
      database.execute(
          """
          CREATE FUNCTION columnar_handler(internal) RETURNS table_am_handler LANGUAGE internal AS 'heap_tableam_handler';
          CREATE ACCESS METHOD columnar TYPE TABLE HANDLER columnar_handler;
          CREATE ACCESS METHOD renamed_heap TYPE TABLE HANDLER heap_tableam_handler;
          CREATE TABLE items (id int PRIMARY KEY, value text) PARTITION BY LIST (id);
          CREATE TABLE items_1 PARTITION OF items FOR VALUES IN (1) USING renamed_heap;
          CREATE TABLE items_2 PARTITION OF items FOR VALUES IN (2) USING columnar
          """);
      Path config =
          PostgresCluster.writeConfig(
              directory, List.of(database), "postgres", PostgresCluster.ITEM_SETTINGS);
      JsonNode report = runFailingCheck(config);
      List<String> causes = report.findValuesAsText("cause");
      assertThat(causes).containsOnlyOnce("access_method", "event_trigger");
      applyFixes(database, report);
      Candor.Result result = Candor.run("postgres", "check", "--config", config);
      assertThat(result.exitCode()).as(result.toString()).isZero();
    }
  }

  /** Needs the program that the property {@code postgres.pgbouncer} names. */
  @Test
  @EnabledIfSystemProperty(named = "postgres.pgbouncer", matches = ".+")
  void poolerIsRefusedAndKeepsNoSessionSetting() throws Exception {
    try (PostgresServer server = new PostgresServer("synchronous_commit = remote_write")) {
      TestDatabase database = server.createDatabase("shard0");
      database.execute(PostgresCluster.ITEM_SCHEMA);
      String poolerPort = ":" + server.startPooler(System.getProperty("postgres.pgbouncer")) + "/";
      String url = database.formatUrl("postgres").replace(":" + server.getPort() + "/", poolerPort);
      await().ignoreExceptions().untilAsserted(() -> DriverManager.getConnection(url).close());
      Path config =
          Files.writeString(
              directory.resolve("pooler.yaml"),
              "postgres:\n  shards: ['" + url + "']\n" + PostgresCluster.ITEM_SETTINGS);
      assertThat(runFailingCheck(config).toString()).contains("connection pooler");
      try (Connection pooled = DriverManager.getConnection(url);
          Statement statement = pooled.createStatement()) {
        ResultSet rows =
            statement.executeQuery(
                "SELECT current_setting('synchronous_commit'), current_setting('row_security')");
        rows.next();
        assertThat(List.of(rows.getString(1), rows.getString(2)))
            .containsExactly("remote_write", "on");
      }
    }
  }

  @Test
  void reportsEachShardsOwnProblems() throws Exception {
    try (PostgresServer server =
        new PostgresServer(
            "synchronous_standby_names = 'ANY 1 (*)'", "synchronous_commit = local")) {
      Map<String, String> schemasByCause =
          new TreeMap<>(
              Map.of(
                  "missing_table",
                  "SELECT 1",
                  "missing_column",
                  "CREATE TABLE items (\"ID\" int PRIMARY KEY)",
                  "generated_identity",
                  "CREATE TABLE items (id int PRIMARY KEY, twice int GENERATED ALWAYS AS (2 * id) VIRTUAL); ALTER TABLE items REPLICA IDENTITY FULL",
                  "inherited_rows",
                  PostgresCluster.ITEM_SCHEMA + "CREATE TABLE child () INHERITS (items)",
                  "not_a_table",
                  "CREATE VIEW items AS SELECT 1 id",
                  "ambiguous_key",
                  "CREATE TABLE items (id int PRIMARY KEY DEFERRABLE)",
                  "replica_identity",
                  "CREATE TABLE items (serial int, id int UNIQUE, PRIMARY KEY (serial) INCLUDE (id))",
                  "synchronous_commit",
                  "ALTER DATABASE synchronous_commit SET synchronous_commit = off"));
      schemasByCause.put(
          "event_trigger",
          PostgresCluster.ITEM_SCHEMA
              + "CREATE FUNCTION columnar_handler(internal) RETURNS table_am_handler LANGUAGE internal AS 'heap_tableam_handler'; CREATE ACCESS METHOD columnar TYPE TABLE HANDLER columnar_handler");
      schemasByCause.put(
          "unsupported_type", "CREATE TABLE items (id int PRIMARY KEY, sources regclass[])");
      if (Integer.parseInt(
              new TestDatabase(server, "postgres").queryText("SHOW server_version_num"))
          < 180_000) {
        schemasByCause.remove("generated_identity");
      }
      List<TestDatabase> databases =
          new ArrayList<>(List.of(new TestDatabase(server, "connection")));
      for (var entry : schemasByCause.entrySet()) {
        databases.add(server.createDatabase(entry.getKey()));
        databases.getLast().execute(entry.getValue());
      }
      JsonNode report =
          runFailingCheck(
              PostgresCluster.writeConfig(
                  directory, databases, "postgres", PostgresCluster.ITEM_SETTINGS));
      for (int shard = 0; shard < databases.size(); shard++) {
        assertThat(report.path("shards").path(shard).findValuesAsText("cause"))
            .contains(databases.get(shard).name());
      }
      assertThat(report.findValuesAsText("cause")).contains("synchronous_standby_names");
    }
  }

  @Test
  void rowsThatWouldAnswer404AreAnErrorButAReferenceTableIsNot() throws Exception {
    try (PostgresServer server = new PostgresServer()) {
      List<TestDatabase> databases =
          List.of(server.createDatabase("even"), server.createDatabase("odd"));
      for (int shard = 0; shard < 2; shard++) {
        databases
            .get(shard)
            .execute(
                PostgresCluster.ITEM_SCHEMA
                    + "INSERT INTO items SELECT generate_series("
                    + shard
                    + ", 99, 2)");
      }
      Path config =
          PostgresCluster.writeConfig(
              directory, databases, "postgres", PostgresCluster.ITEM_SETTINGS);
      assertThat(Candor.run("postgres", "check", "--config", config).exitCode()).isZero();
      PostgresCluster.writeConfig(
          directory,
          databases,
          "postgres",
          PostgresCluster.ITEM_SETTINGS.replace("placement: {modulo: id}", ""));
      assertThat(runFailingCheck(config).findValuesAsText("cause")).contains("wrong_shard");
      for (TestDatabase database : databases) {
        database.execute("INSERT INTO items SELECT generate_series(0, 99) ON CONFLICT DO NOTHING");
      }
      assertThat(Candor.run("postgres", "check", "--config", config).exitCode()).isZero();
    }
  }

  @Test
  void misplacedRowIsFoundAfterManyCopiedOnes() throws Exception {
    try (PostgresServer server = new PostgresServer()) {
      List<TestDatabase> databases =
          List.of(server.createDatabase("even"), server.createDatabase("odd"));
      for (TestDatabase database : databases) {
        database.execute(
            PostgresCluster.ITEM_SCHEMA + "INSERT INTO items SELECT generate_series(1, 210000)");
      }
      databases.getFirst().execute("INSERT INTO items VALUES (999999)");
      Path config =
          PostgresCluster.writeConfig(
              directory, databases, "postgres", PostgresCluster.ITEM_SETTINGS);
      assertThat(runFailingCheck(config).toString()).contains("/items/999999");
    }
  }

  /** The names exist only in the command's own hosts file, and lead to the test's server. */
  @Test
  void hostOtherThanLoopbackNeedsAVerifiedCertificate() throws Exception {
    CertificateAuthority.openOrCreate(directory)
        .issue("server", Role.ORIGIN, List.of("database.test"), Duration.ofDays(1), directory);
    Path hosts =
        Files.writeString(directory.resolve("hosts"), "127.0.0.1 database.test other.test");
    try (PostgresServer server = new PostgresServer()) {
      TestDatabase database = server.createDatabase("shard0");
      database.execute(PostgresCluster.ITEM_SCHEMA);
      String trusted = "&sslrootcert=" + directory.resolve("ca.crt");
      assertThat(runCheckAt(database, hosts, "database.test", trusted).stdout())
          .contains("does not support SSL", "sslmode=disable");
      assertThat(runCheckAt(database, hosts, "database.test", "&sslmode=disable").exitCode())
          .isZero();
      server.killServer();
      for (String name : List.of("server.crt", "server.key")) {
        Files.setOwner(
            Files.move(directory.resolve(name), server.getDataDirectory().resolve(name)),
            Files.getOwner(server.getDataDirectory()));
      }
      Files.writeString(server.getDataDirectory().resolve("postgresql.auto.conf"), "ssl = on");
      server.startServer();
      assertThat(runCheckAt(database, hosts, "database.test", trusted).exitCode()).isZero();
      assertThat(runCheckAt(database, hosts, "database.test", "").stdout())
          .contains("root certificate", "sslrootcert=FILE");
      assertThat(runCheckAt(database, hosts, "other.test", trusted).stdout())
          .contains("other.test could not be verified");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "postgres://candor:SECRET@127.0.0.1/a",
        "jdbc:postgresql://127.0.0.1?password=SECRET",
        "jdbc:postgresql://127.0.0.1/a&user=candor&password=SECRET",
        "jdbc:postgresql://127.0.0.1/a?user=candor;password=SECRET",
        "jdbc:postgresql://127.0.0.1:x/a?password=SECRET",
        "jdbc:postgresql://127.0.0.1/a?password=SECRET%"
      })
  void malformedUrlIsRejectedWithoutItsPassword(String url) throws IOException {
    Path config =
        Files.writeString(
            directory.resolve("bad.yaml"),
            "postgres:\n  shards: ['" + url + "']\n" + PostgresCluster.ITEM_SETTINGS);
    Candor.Result result = Candor.run("config", "check", config);
    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.toString()).contains("postgres.shards[0]").doesNotContain("SECRET");
  }

  @ParameterizedTest
  @ValueSource(strings = {"['%s']", "{url: '%s'}"})
  void nestedUrlIsRejectedWithoutItsPassword(String format) {
    String entry = format.formatted("jdbc:postgresql://127.0.0.1/a?password=SECRET");
    assertThatThrownBy(
            () ->
                ConfigLoader.parse(
                    "postgres:\n  shards: [" + entry + "]\n" + PostgresCluster.ITEM_SETTINGS))
        .hasMessageContaining("postgres.shards[0]")
        .hasMessageNotContaining("SECRET");
  }

  /** ALTER SYSTEM needs a transaction of its own. A script of several lines is one transaction. */
  private static void applyFixes(TestDatabase database, JsonNode report) throws SQLException {
    for (String fix : report.findValuesAsText("fix")) {
      for (String statement :
          fix.contains("\n") ? List.of(fix.indent(4)) : List.of(fix.split(";", -1))) {
        database.execute(statement);
      }
    }
  }

  private static JsonNode runFailingCheck(Path config) throws IOException {
    Candor.Result result = Candor.run("postgres", "check", "--json", "--config", config);
    assertThat(result.exitCode()).as(result.toString()).isOne();
    assertThat(result.toString()).doesNotContain(TestDatabase.PASSWORD);
    return Json.MAPPER.readTree(result.stdout());
  }

  private Candor.Result runCheckAt(
      TestDatabase database, Path hosts, String host, String parameters) throws IOException {
    Path config =
        PostgresCluster.writeConfig(
            directory, List.of(database), "postgres" + parameters, PostgresCluster.ITEM_SETTINGS);
    Files.writeString(config, Files.readString(config).replace("127.0.0.1", host));
    ProcessBuilder builder =
        Candor.createProcessBuilder(List.of("postgres", "check", "--config", config));
    builder.environment().put("CANDOR_JAVA_OPTS", "-Djdk.net.hosts.file=" + hosts);
    return Candor.run(builder);
  }
}
