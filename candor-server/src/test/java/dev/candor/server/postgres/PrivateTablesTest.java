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
    assertThat(tables.listSources()).isEmpty();

    tables.applySettings(parseSettings("jwt", USERS));
    assertThat(tables.listSources()).hasSize(1);

    tables.applySettings(parseSettings("public", USERS));
    assertThat(tables.listSources()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"table: profiles", "table: users, columns: [id]"})
  void reloadWithAnotherTableDoesNotOpenTheRunningOne(String table) {
    var tables = new PrivateTables(parseSettings("jwt", USERS));
    List<RowSource> sources = tables.listSources();

    tables.applySettings(parseSettings("public", table));

    assertThat(tables.listSources()).hasSize(1).isEqualTo(sources);
  }

  private static NodeConfig parseSettings(String access, String table) {
    return ConfigLoader.parse(
        """
        routes: [{path: '/users/{id}', access: %s}]
        postgres: {shards: ['jdbc:postgresql://a/db'], tables: [{key: '/users/{id}', %s}]}
        """
            .formatted(access, table));
  }
}
