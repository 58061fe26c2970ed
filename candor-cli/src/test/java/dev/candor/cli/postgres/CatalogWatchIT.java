package dev.candor.cli.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.server.config.ConfigLoader;
import dev.candor.server.config.PostgresConfig;
import dev.candor.server.postgres.catalog.CatalogProbe;
import dev.candor.server.postgres.catalog.CatalogWatch;
import dev.candor.server.postgres.catalog.Publication;
import dev.candor.server.postgres.catalog.TableCheck;
import dev.candor.server.postgres.catalog.TableSchema;
import dev.candor.server.postgres.sql.Database;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the server's invalidation of prepared statements reports, without an event trigger. */
class CatalogWatchIT {
  private static final String SCHEMA =
      """
      DROP PUBLICATION IF EXISTS candor_main_0;
      DROP SCHEMA IF EXISTS public, postgres, other CASCADE;
      CREATE SCHEMA public;
      CREATE SCHEMA postgres;
      CREATE SCHEMA other;
      CREATE TYPE public.side AS ENUM ('buy');
      CREATE TYPE public.amount AS (value int);
      CREATE TABLE public.items (id int NOT NULL, side side, amounts amount[], value text);
      CREATE UNIQUE INDEX items_key ON items (id);
      ALTER TABLE items REPLICA IDENTITY FULL;
      CREATE TABLE other.notes (id int PRIMARY KEY);
      CREATE TABLE other.unmapped (LIKE items)
      """;

  private static PostgresServer server;
  private static TestDatabase database;

  private final List<TableSchema> tables = new ArrayList<>();
  private Publication publication;
  private CatalogWatch watch;

  @BeforeAll
  static void startServer() throws Exception {
    server = new PostgresServer("autovacuum = off");
    database = server.createDatabase("shard0");
  }

  @BeforeEach
  void watchTables() throws SQLException {
    database.execute(SCHEMA);
    PostgresConfig config =
        ConfigLoader.parse(
                """
                postgres:
                  shards: ['%s']
                  tables: [{table: items, key: '/items/{id}'}, {table: other.notes, key: '/notes/{id}'}]
                """
                    .formatted(database.formatUrl("postgres")))
            .postgres();
    var source = new Database(config, 0);
    publication = new Publication(source.openConnection(), source);
    publication.prepareOptions();
    for (PostgresConfig.Table mapping : config.tables()) {
      tables.add(TableCheck.publishTable(publication, mapping));
    }
    watch = new CatalogWatch(publication);
    watch.watchTables(tables);
  }

  @AfterEach
  void closeConnection() throws SQLException {
    publication.connection().close();
  }

  @AfterAll
  static void stopServer() {
    server.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE items ADD added int",
        "ALTER TABLE items RENAME value TO swapped; ALTER TABLE items RENAME swapped TO value",
        "ALTER TABLE items ALTER value TYPE text USING value || '!'",
        "ALTER TABLE items REPLICA IDENTITY NOTHING",
        "ALTER TABLE items ADD UNIQUE USING INDEX items_key DEFERRABLE",
        "DROP INDEX items_key",
        "ALTER TABLE other.notes DROP CONSTRAINT notes_pkey",
        "DROP TABLE items",
        "ALTER TABLE items RENAME TO renamed",
        "ALTER TABLE items SET SCHEMA other",
        "ALTER SCHEMA other RENAME TO swapped; ALTER SCHEMA postgres RENAME TO other; ALTER SCHEMA swapped RENAME TO postgres",
        "CREATE TABLE postgres.items (id int)",
        "CREATE TABLE child () INHERITS (items)",
        "ALTER TABLE other.unmapped INHERIT items",
        "ALTER TYPE side ADD VALUE 'sell'",
        "ALTER TYPE side RENAME VALUE 'buy' TO 'bid'; ALTER TYPE side RENAME VALUE 'bid' TO 'buy'",
        "ALTER TYPE amount ADD ATTRIBUTE currency text",
        "ALTER PUBLICATION candor_main_0 DROP TABLE items; ALTER PUBLICATION candor_main_0 ADD TABLE items",
        "ALTER PUBLICATION candor_main_0 RENAME TO renamed; ALTER PUBLICATION renamed RENAME TO candor_main_0"
      })
  void ddlThatChangesAHashIsReported(String statements) throws SQLException {
    List<String> hashes = CatalogProbe.queryState(publication, tables).hashes();
    assertNoChange();
    database.execute(statements);
    assertThat(watch.pollChanges().isChanged()).isTrue();
    assertThat(CatalogProbe.queryState(publication, tables).hashes()).isNotEqualTo(hashes);
  }

  @Test
  void writesAndDdlOfOtherTablesAreNotReported() throws SQLException {
    database.execute("INSERT INTO items VALUES (1); ALTER TABLE other.unmapped ADD added int");
    assertNoChange();
  }

  @Test
  void pollWaitsForNoLock() throws SQLException {
    try (var holder = database.openConnection()) {
      TestDatabase.execute(holder, "BEGIN; ALTER TABLE items ADD added int");
      watch.watchTables(tables);
      assertNoChange();
      TestDatabase.execute(holder, "COMMIT");
    }
    assertThat(watch.pollChanges().isChanged()).isTrue();
  }

  /** The driver prepares a statement on the server at its fifth execution. */
  private void assertNoChange() throws SQLException {
    for (int count = 0; count < 6; count++) {
      assertThat(watch.pollChanges().isChanged()).isFalse();
    }
  }
}
