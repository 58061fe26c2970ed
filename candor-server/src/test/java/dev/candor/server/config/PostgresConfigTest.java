package dev.candor.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PostgresConfigTest {
  @Test
  void tablesMayBeEmptyButNotOmitted() {
    String settings = "postgres: {shards: ['jdbc:postgresql://127.0.0.1/a']%s}";
    assertThat(ConfigLoader.parse(settings.formatted(", tables: []")).postgres().tables())
        .isEmpty();
    assertThatThrownBy(() -> ConfigLoader.parse(settings.formatted("")))
        .hasMessageContaining("postgres.tables");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "{table: a, key: /a}| must have a {column} segment",
        "{table: a, key: \"/a/{id}/**\"}| no *",
        "{table: a, key: \"/a/{x}-{y}\"}| must be a literal",
        "{table: a, key: \"/_candor/{id}\"}| must not start with /_candor/",
        "{table: a, key: \"/a/{id}\", columns: [price]}| must include the key",
        "{table: a, key: \"/a/{id}\"}, {table: b, key: \"/{id}/b\"}| can produce the same keys",
        "{table: a, key: \"/a/{id}\"}, {table: b, key: \"/%61/{id}\"}| can produce the same keys"
      })
  void invalidMappingIsRejected(String tables, String expectedProblem) {
    assertThatThrownBy(
            () ->
                ConfigLoader.parse(
                    "postgres: {shards: ['jdbc:postgresql://127.0.0.1/a'], tables: ["
                        + tables
                        + "]}"))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining(expectedProblem);
  }
}
