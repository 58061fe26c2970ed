package dev.candor.cli.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The origin's own conversion of multibyte encodings, compared with the server's. */
class PostgresEncodingIT {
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

  /** EUC_JP has U+2252 in the standard's rows and in a vendor's. */
  @Test
  @ExpectedToFail(
      value = "Two codes with one Unicode form are distinct in the database, but give one key",
      withExceptions = AssertionError.class)
  void rowIsNotDeletedWithAnotherWhoseKeyHasTheSameUnicodeForm(@TempDir Path directory)
      throws Exception {
    try (var server = new PostgresServer()) {
      TestDatabase database = createDatabase(server, "EUC_JP");
      database.execute(
          "CREATE TABLE items (id text PRIMARY KEY); INSERT INTO items VALUES (E'\\xa2\\xe2'), (E'\\xad\\xf0')");
      Path config =
          PostgresCluster.writeConfig(
              directory,
              List.of(database),
              "postgres",
              "  tables: [{table: items, key: '/items/{id}'}]");
      try (var cluster = PostgresCluster.start(config, 1, 1)) {
        database.execute(
            "DELETE FROM items WHERE id = E'\\xad\\xf0'; INSERT INTO items VALUES ('last')");
        cluster.awaitBody("/items/last", "{\"id\":\"last\"}");
        assertThat(cluster.readKey("/items/%E2%89%92").statusCode()).isNotEqualTo(404);
      }
    }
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
