package dev.candor.cli.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.candor.cli.Candor;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The defaults of a server, database or role that could change what the origin's SQL means. */
class PostgresSessionSettingsIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void arrayIsAJsonArrayIfAllIdentifiersAreQuoted() throws Exception {
    try (var server = new PostgresServer("quote_all_identifiers = on")) {
      TestDatabase database = server.createDatabase("shard0");
      database.execute(
          "CREATE TABLE items (id int PRIMARY KEY, value int[]); INSERT INTO items VALUES (1, '{2,3}')");
      try (var cluster = startCluster(database)) {
        cluster.assertFresh("/items/1", "{\"id\":1,\"value\":[2,3]}");
      }
    }
  }

  @Test
  @EnabledOnOs(value = OS.LINUX, disabledReason = "needs localedef of glibc")
  void moneyKeepsOneFormatUntilTheOriginReconnects() throws Exception {
    try (var server = new PostgresServer()) {
      TestDatabase database = server.createDatabase("shard0");
      database.execute(
          "CREATE TABLE items (id money PRIMARY KEY); INSERT INTO items VALUES (1), (2), (3)");
      try (var cluster = startCluster(database)) {
        String locale = createLocale(server);
        database.execute("ALTER SYSTEM SET lc_monetary = '" + locale + "'");
        database.execute("SELECT pg_reload_conf()");
        await()
            .atMost(PostgresCluster.TIMEOUT)
            .until(() -> locale.equals(database.queryText("SHOW lc_monetary")));
        database.execute("DELETE FROM items WHERE id = 1::money");
        cluster.assertFresh("/items/$1.00", null);

        database.execute("ALTER TABLE items ADD value int");
        cluster.assertFresh("/items/$2.00", "{\"id\":\"$2.00\",\"value\":null}");
        database.execute("DELETE FROM items WHERE id = 2::money");
        cluster.assertFresh("/items/$2.00", null);

        database.execute(
            "SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots WHERE active");
        cluster.awaitBody("/items/E3.00", "{\"id\":\"E3.00\",\"value\":null}");
        cluster.assertFresh("/items/$3.00", null);
      }
    }
  }

  @Test
  void unqualifiedTableFollowsTheSearchPathOfNewSessions() throws Exception {
    try (var server = new PostgresServer()) {
      TestDatabase database = server.createDatabase("shard0");
      for (String schema : List.of("public", "green", "\"Blue, \"\"2\"", "red")) {
        database.execute(
            "CREATE SCHEMA IF NOT EXISTS %1$s; CREATE TABLE %1$s.items (id int PRIMARY KEY, value text); INSERT INTO %1$s.items VALUES (1)"
                .formatted(schema));
      }
      try (var cluster = startCluster(database)) {
        List<String> statements =
            List.of(
                "ALTER DATABASE shard0 SET search_path = missing, green, public",
                "ALTER ROLE postgres SET search_path = \"Blue, \"\"2\"",
                "SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots",
                "ALTER ROLE postgres RESET search_path; ALTER DATABASE shard0 RESET search_path",
                "ALTER SYSTEM SET search_path = red");
        for (int index = 0; index < statements.size(); index++) {
          database.execute(statements.get(index));
          if (index == statements.size() - 1) {
            database.execute("SELECT pg_reload_conf()");
            await().until(() -> database.queryText("SHOW search_path").equals("red"));
          }
          database.execute("UPDATE items SET value = '" + index + "'");
          cluster.assertFresh("/items/1", PostgresCluster.formatItem(1, Integer.toString(index)));
        }
      }
    }
  }

  /** The operator is one of the extension intarray. The index needs the application's path. */
  @Test
  void operatorsAndFunctionsOfTheApplicationDoNotReplaceThoseOfTheCatalog() throws Exception {
    try (var server = new PostgresServer("search_path = 'public, pg_catalog'")) {
      TestDatabase database = server.createDatabase("shard0");
      database.execute(
          """
          CREATE FUNCTION is_contained(int[], int[]) RETURNS bool LANGUAGE sql AS 'SELECT false';
          CREATE OPERATOR <@ (FUNCTION = is_contained, LEFTARG = int[], RIGHTARG = int[]);
          CREATE FUNCTION public.pg_backend_pid() RETURNS int LANGUAGE sql AS 'SELECT 0';
          CREATE FUNCTION trim_text(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT btrim($1)';
          CREATE FUNCTION normalize_text(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT public.trim_text($1)';
          CREATE TABLE items (id int PRIMARY KEY, value text);
          INSERT INTO items VALUES (1, 'first');
          CREATE INDEX ON items (normalize_text(value));
          CREATE OR REPLACE FUNCTION normalize_text(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT trim_text($1)'
          """);
      try (var cluster = startCluster(database)) {
        cluster.assertFresh("/items/1", PostgresCluster.formatItem(1, "first"));
      }
    }
  }

  @Test
  void standbyAnswersUnderTheDefaultIsolationLevelSerializable() throws Exception {
    try (var primary = new PostgresServer();
        var standby = primary.createStandby()) {
      Path config = StandbyFixtures.prepareDatabase(directory, primary);
      StandbyFixtures.listStandby(config, standby);
      new TestDatabase(standby, "postgres")
          .execute("ALTER SYSTEM SET default_transaction_isolation = serializable");
      standby.killServer();
      standby.startServer();

      Candor.Result result = Candor.run("postgres", "check", "--config", config);

      assertThat(result.exitCode()).as(result.toString()).isZero();
    }
  }

  private PostgresCluster startCluster(TestDatabase database) throws Exception {
    return PostgresCluster.start(
        PostgresCluster.writeConfig(
            directory,
            List.of(database),
            "postgres",
            "  tables: [{table: items, key: '/items/{id}'}]"),
        1,
        1);
  }

  /** Returns the name of a locale with the currency symbol E. A host may have no locale but C. */
  private String createLocale(PostgresServer server) throws Exception {
    Path charmap =
        Files.writeString(
            directory.resolve("charmap"),
            "<code_set_name> ANSI_X3.4-1968\nCHARMAP\n<U0000>..<U007F> \\x00\nEND CHARMAP\n");
    Path source =
        Files.writeString(
            directory.resolve("source"),
            "LC_MONETARY\ncurrency_symbol \"E\"\np_sep_by_space 0\nEND LC_MONETARY\n");
    Path locale = server.getLocaleDirectory().resolve("euro");
    // The exit code is 1 because of the omitted categories.
    Candor.Result result =
        Candor.run(
            new ProcessBuilder(
                "localedef",
                "-c",
                "-f",
                charmap.toString(),
                "-i",
                source.toString(),
                locale.toString()));
    assertThat(locale.resolve("LC_MONETARY")).as("%s", result).exists();
    return locale.getFileName().toString();
  }
}
