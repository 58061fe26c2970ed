package dev.candor.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A rule that can restrict nothing is an error. */
class IneffectiveRulesTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          routes[1].path  | {path: /**, access: public}, {path: '/a/{id}/**', access: jwt}
          routes[1].path  | {path: '/a/{id}', access: public}, {path: '/a/{id}', access: jwt}
          routes[2].path  | {path: /a, access: public, APP}, {path: /a/*/**, access: public, APP}, {path: /a/**, access: jwt, APP}
          routes[1].path  | {path: /**, access: jwt, APP}, {path: '/a/{id}', access: jwt, APP}
          routes[1].path  | {path: /**, access: jwt, APP}, {path: /admin, access: jwt, claim: role, APP}
          routes[1].path  | {path: '/{team}/**', access: jwt}, {path: '/a/{id}', access: jwt}
          routes[1].path  | {path: /**, access: public, cache_with_cookies: true, APP}, {path: /a, access: public, APP}
          routes[1].path  | {path: /**, access: public, cors_origins: ['*']}, {path: /a, access: public}
          routes[0].claim | {path: '/a/{id}', access: public, claim: account_id}
          routes[0].claim | {path: '/a/{id}', access: public, claim: sub}
          routes[0].path  | {path: '/a/:id/**', access: jwt, APP}
          routes[0].path  | {path: '/a/<int:id>', access: jwt, APP}
          routes[0].path  | {path: '/a/[id]', access: jwt, APP}
          routes[0].path  | {path: '/a/<id>.json', access: jwt, APP}
          routes[0].path  | {path: '/a/report-[id].pdf', access: jwt, APP}
          routes[0].path  | {path: '/a/[0-9]+', access: jwt, APP}
          routes[0].path  | {path: '/a/([0-9]+)', access: jwt, APP}
          routes[0].path  | {path: '/a?admin=1', access: jwt, APP}
          """)
  void refusesARouteThatRestrictsNothing(String setting, String routes) {
    assertThatThrownBy(() -> parseRoutes(routes)).hasMessageContaining(setting + ": ");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{path: '/a/{id}/**', access: jwt}, {path: /**, access: public}",
        "{path: /a/*/avatar, access: public}, {path: '/a/{id}/**', access: jwt}",
        "{path: /a/*, access: public}, {path: '/a/{id}/**', access: jwt}",
        "{path: /a/b, access: public}, {path: '/a/{id}', access: jwt}",
        "{path: /**, access: public}, {path: /a/**, access: public}",
        "{path: '/v1/items:search', access: jwt, APP}, {path: /$metadata, access: jwt, APP}",
        "{path: '/a/%5Bid%5D', access: jwt, APP}"
      })
  void acceptsRoutesThatLoseNoRestriction(String routes) {
    assertThat(parseRoutes(routes).routes()).isNotEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          tables[0].columns      | columns: []
          tables[0].columns      | columns:
          tables[0].columns      | columns: ' '
          collections[0].columns | collections: [{key: /all, columns: []}]
          collections[0].columns | collections: [{key: /all, columns: }]
          collections[0].limit   | collections: [{key: /all, limit: }]
          """)
  void refusesAnEmptyRestrictionOfATable(String setting, String line) {
    String yaml =
        """
        postgres:
          shards: ['jdbc:postgresql://localhost/db']
          tables:
            - table: users
              key: /users/{id}
              %s
        """
            .formatted(line);
    assertThatThrownBy(() -> ConfigLoader.parse(yaml)).hasMessageContaining(setting + ": is empty");
  }

  private static NodeConfig parseRoutes(String routes) {
    return ConfigLoader.parse(
        "routes: [" + routes.replace("APP", "upstream: 'http://localhost:1'") + "]");
  }
}
