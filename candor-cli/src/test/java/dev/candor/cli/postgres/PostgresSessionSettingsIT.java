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

/** The server's defaults for settings that change the text of a value. */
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
