package dev.candor.server.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.collection.RowSource;
import dev.candor.server.config.ConfigLoader;
import dev.candor.server.config.NodeConfig;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PrivateTablesTest {
  private static final String USERS = "table: users";

  @Test
  void reloadWithTheSameTableClosesAndOpensIt() {
    var tables = new PrivateTables(parseSettings("public", USERS));
    assertThat(tables.listSources("1")).isEmpty();

    tables.applySettings(parseSettings("jwt", USERS));
    assertThat(tables.listSources("1")).hasSize(1);

    tables.applySettings(parseSettings("public", USERS));
    assertThat(tables.listSources("1")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"table: profiles", "table: users, columns: [id]"})
  void reloadWithAnotherTableDoesNotOpenTheRunningOne(String table) {
    var tables = new PrivateTables(parseSettings("jwt", USERS));
    List<RowSource> sources = tables.listSources("1");

    tables.applySettings(parseSettings("public", table));

    assertThat(tables.listSources("1")).hasSize(1).isEqualTo(sources);
  }

  @Test
  void reloadWithAnotherSystemOpensOnlyItsRows() {
    var tables = new PrivateTables(parseSettings("jwt", USERS));
    List<RowSource> sources = tables.listSources("1");

    tables.applySettings(parseSettings("public", USERS, "0: 2"));

    assertThat(tables.listSources("1")).hasSize(1).isEqualTo(sources);
    assertThat(tables.listSources("2")).isEmpty();
  }

  private static NodeConfig parseSettings(String access, String table) {
    return parseSettings(access, table, "");
  }

  private static NodeConfig parseSettings(String access, String table, String systemIds) {
    return ConfigLoader.parse(
        """
        routes: [{path: '/users/{id}', access: %s}]
        postgres:
          shards: ['jdbc:postgresql://a/db']
          tables: [{key: '/users/{id}', %s}]
          system_identifiers: {%s}
        """
            .formatted(access, table, systemIds));
  }
}
