package dev.candor.cli.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The origin's own conversion of multibyte encodings, compared with the server's. */
class PostgresEncodingIT {
  /** EUC_JP has U+2252 as A2E2 in the standard's rows, and as ADF0 in a vendor's. */
  private static final String AMBIGUOUS_KEY = "/items/%E2%89%92";

  /** Row 1 has every character of the encoding that the server can convert. */
  private static final String SCHEMA =
      """
      CREATE TABLE items (id int PRIMARY KEY, value text, "日本" text[]);
      CREATE FUNCTION find_character(code bytea) RETURNS text LANGUAGE plpgsql AS $$ BEGIN
        RETURN convert_from(code, getdatabaseencoding()) || left(convert(code, getdatabaseencoding(), 'UTF8')::text, 0);
      EXCEPTION WHEN data_exception THEN RETURN NULL; END $$;
      INSERT INTO items SELECT 1, string_agg(find_character(decode(prefix || to_hex(suffix), 'hex')), '')
      FROM generate_series(161, 254) suffix, (
        SELECT plane || to_hex(octet) FROM generate_series(161, 254) octet,
          (SELECT '8e' || to_hex(number) FROM generate_series(161, 176) number UNION VALUES (''), ('8f')) planes(plane)
        UNION VALUES ('8e')) prefixes(prefix);
      """;

  @ParameterizedTest
  @CsvSource({
    "EUC_JP, a9a1, 8fabb1",
    "EUC_JIS_2004, 8fa2a1, a4f7",
    "EUC_CN, aaa1, a8a6",
    "EUC_KR, ada1, a5c1",
    "EUC_TW, aaa1, 8ea1a4f5"
  })
  void onlyKeysWithoutAUtf8FormAreRefused(
      String encoding,
      String undefinedCode,
      String definedCode,
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
      throws Exception {
    try (var server = new PostgresServer()) {
      TestDatabase database = createDatabase(server, encoding);
      // The origin truncates the literal of row 3, and its UTF-8 form can be shorter.
      database.execute(
          SCHEMA
              + """
              INSERT INTO items VALUES (2, convert_from('\\x%s', getdatabaseencoding()), NULL),
                (3, '', ARRAY[repeat(find_character('\\x%s'), 2000000)])
              """
                  .formatted(undefinedCode, definedCode));
      Path config =
          PostgresCluster.writeConfig(
              directory, List.of(database), "postgres", PostgresCluster.ITEM_SETTINGS);
      try (var cluster = PostgresCluster.start(config, 1, 1)) {
        assertRows(cluster, database, 0);
        database.execute("INSERT INTO items SELECT id + 10, value, \"日本\" FROM items");
        assertRows(cluster, database, 10);
        assertThat(cluster.countCopies()).isOne();
      }
    }
  }

  @Test
  void rowIsNotDeletedWithAnotherWhoseKeyHasTheSameUnicodeForm(@TempDir Path directory)
      throws Exception {
    try (var server = new PostgresServer()) {
      TestDatabase database = createDatabase(server, "EUC_JP");
      database.execute(
          "CREATE TABLE items (id text PRIMARY KEY); INSERT INTO items VALUES (E'\\xa2\\xe2'), (E'\\xad\\xf0')");
      try (var cluster = startWithTextKeys(directory, database)) {
        database.execute(
            "DELETE FROM items WHERE id = E'\\xad\\xf0'; INSERT INTO items VALUES ('last')");
        cluster.awaitBody("/items/last", "{\"id\":\"last\"}");
        assertThat(cluster.readKey(AMBIGUOUS_KEY).body()).isEqualTo("{\"id\":\"≒\"}");
      }
    }
  }

  @Test
  void ambiguousKeyIsRefusedOnlyWhileItHasSeveralRows(@TempDir Path directory) throws Exception {
    try (var server = new PostgresServer()) {
      TestDatabase database = createDatabase(server, "EUC_JP");
      // The second row is between the other two, in the heap and in every sort order.
      database.execute(
          """
          CREATE TABLE items (id text PRIMARY KEY, value int);
          INSERT INTO items VALUES (E'\\xa2\\xe2', 1), (E'\\xa4\\xa2', 2), (E'\\xad\\xf0', 3)
          """);
      try (var cluster = startWithTextKeys(directory, database)) {
        assertSharedKeyIsRefused(cluster, database, 4);
        assertThat(cluster.countCopies()).isOne();

        // This copy finds the key's marker in the store.
        database.execute("ALTER TABLE items ALTER value TYPE int8");
        assertSharedKeyIsRefused(cluster, database, 5);

        database.execute("DELETE FROM items WHERE id = E'\\xa2\\xe2'");
        cluster.assertFresh(AMBIGUOUS_KEY, "{\"id\":\"≒\",\"value\":5}");
        long copyCount = cluster.countCopies();
        database.execute("UPDATE items SET id = E'\\xa2\\xe2', value = 6 WHERE id = E'\\xad\\xf0'");
        cluster.assertFresh(AMBIGUOUS_KEY, "{\"id\":\"≒\",\"value\":6}");
        database.execute("INSERT INTO items VALUES (E'\\xad\\xf0', 7)");
        assertSharedKeyIsRefused(cluster, database, 8);
        assertThat(cluster.countCopies()).isEqualTo(copyCount);
      }
    }
  }

  private static void assertSharedKeyIsRefused(
      PostgresCluster cluster, TestDatabase database, int newValue) throws Exception {
    database.execute("UPDATE items SET value = " + newValue);
    cluster.awaitBody("/items/%E3%81%82", "{\"id\":\"あ\",\"value\":" + newValue + "}");
    assertThat(cluster.readKey(AMBIGUOUS_KEY).body()).contains("2 rows have this key");
  }

  private static PostgresCluster startWithTextKeys(Path directory, TestDatabase database)
      throws Exception {
    return PostgresCluster.start(
        PostgresCluster.writeConfig(
            directory,
            List.of(database),
            "postgres",
            "  tables: [{table: items, key: '/items/{id}'}]"),
        1,
        1);
  }

  private static TestDatabase createDatabase(PostgresServer server, String encoding)
      throws Exception {
    new TestDatabase(server, "postgres")
        .execute("CREATE DATABASE shard0 ENCODING " + encoding + " TEMPLATE template0");
    return new TestDatabase(server, "shard0");
  }

  private static void assertRows(PostgresCluster cluster, TestDatabase database, int idOffset)
      throws Exception {
    String expectedBody =
        database.queryText("SELECT row_to_json(items) FROM items WHERE id = " + (idOffset + 1));
    assertThat(expectedBody).hasSizeGreaterThan(7_000);
    cluster.assertFresh("/items/" + (idOffset + 1), expectedBody);
    assertThat(cluster.readKey("/items/" + (idOffset + 2)).body()).contains("not UTF-8");
    assertThat(cluster.readKey("/items/" + (idOffset + 3)).body()).contains("exceeds");
  }
}
