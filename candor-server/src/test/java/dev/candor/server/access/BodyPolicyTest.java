package dev.candor.server.access;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.client.Version;
import dev.candor.core.collection.CollectionDefinition;
import dev.candor.core.collection.CollectionType;
import dev.candor.core.collection.RowSource;
import dev.candor.core.collection.WildcardPattern;
import dev.candor.core.fill.Value;
import dev.candor.core.node.Address;
import dev.candor.core.node.Role;
import dev.candor.core.routes.RouteVotes;
import dev.candor.core.routes.RuleSet;
import dev.candor.server.config.ConfigLoader;
import dev.candor.server.config.NodeConfig;
import dev.candor.server.config.TableAccess;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BodyPolicyTest {
  private final NodeConfig config =
      ConfigLoader.parse(
          """
          postgres:
            shards: ['jdbc:postgresql://a/db']
            tables:
              - {table: prices, key: '/prices/{id}'}
              - {table: users, key: '/users/{id}', columns: [id, note, 'a"é']}
          """);
  private final BodyPolicy policy = new BodyPolicy(config.routes(), config.postgres(), true);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          /users/1  | {"id":1,"note":null}                       | true
          /users/1  | {"id":1}                                   | true
          /users/1  | {"id":1,"a\\"é":2}                         | true
          /users/1  | {"id":1,"note":{"email": ["a", "b"]}}      | true
          /users/1  | {"id":1,"note":"\\",\\"email\\":1"}        | true
          /users/1  | {"email":"a","id":1}                       | false
          /users/1  | {"id":1,"note":{"a":"}"},"email":null}     | false
          /users/1  | {"id":1,"note":"\\\\","email":null}        | false
          /users/1  | {"\\x                                      | false
          /prices/1 | {"id":1,"email":"a"}                       | true
          /users    | {"id":1,"email":"a"}                       | true
          """)
  void rowIsServedOnlyWithTheListedColumns(String key, String body, boolean isPermitted) {
    assertThat(policy.findRefusal(key, createRow(body)) == null).isEqualTo(isPermitted);
  }

  @Test
  void largeRowsKeepTheirOwnResults() {
    String start = "{\"id\":1,\"note\":\"" + "x".repeat(5_000);
    Value narrow = createRow(start + "\"}");
    Value wide = createRow(start + "\",\"email\":1}");
    for (int readCount = 0; readCount < 2; readCount++) {
      assertThat(policy.findRefusal("/users/1", narrow)).isNull();
      assertThat(policy.findRefusal("/users/1", wide)).isNotNull();
    }
  }

  @ParameterizedTest
  @CsvSource({"/users, note, true", "/users, email, false", "/prices, email, true"})
  void collectionOfStoredKeysListsOnlyPermittedRows(
      String key, String column, boolean isPermitted) {
    String body =
        """
        [{"key":"%s/1","version":"0:1:0","value":"{\\"id\\":1,\\"%s\\":2}"}]"""
            .formatted(key, column);
    String type = CollectionType.formatType(CollectionDefinition.forStoredKeys(key));
    var value = new Value(new Version(0, 1, 0), type, body.getBytes(StandardCharsets.UTF_8));

    assertThat(policy.findRefusal(key, value) == null).isEqualTo(isPermitted);
  }

  /** The shard has the table users, whose rows only their owners may read. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          access: public           | {table: users, key: '/users/{id}'}       | true
          access: public           | {table: profiles, key: '/users/{id}'}    | false
          access: public           | {table: users, key: '/people/{id}'}      | false
          access: public           |                                          | false
          access: jwt, claim: team |                                          | false
          access: jwt              | {table: profiles, key: '/users/{id}'}    | true
          access: jwt              |                                          | true
          """)
  void privateRowNeedsItsTableOrItsAccessInTheNodesSettings(
      String access, String table, boolean isPermitted) {
    RowSource source = createUserSource();
    NodeConfig edge = parseSettings(access, table);
    var edgePolicy = new BodyPolicy(edge.routes(), edge.postgres(), false);
    var row = new Value(new Version(0, 1, 0), source.formatType(), new byte[] {'{', '}'});
    var rows =
        new CollectionDefinition.Rows(
            List.of("id"),
            List.of("id"),
            List.of(),
            CollectionDefinition.NO_LIMIT,
            List.of(),
            null);
    var definition =
        new CollectionDefinition(new WildcardPattern("/users/*/all"), source.keys(), rows);
    var collection =
        new Value(
            row.version(),
            CollectionType.formatType(definition, List.of(source)),
            new byte[] {'[', ']'});

    assertThat(edgePolicy.findRefusal("/users/1", row) == null).isEqualTo(isPermitted);
    assertThat(edgePolicy.findRefusal("/users/1/all", collection) == null).isEqualTo(isPermitted);
  }

  @ParameterizedTest
  @CsvSource({
    "public, a/other, false",
    "jwt, a/other, true",
    "public, 'b:5433,c/db?user=edge', true"
  })
  void tableOfAnotherDatabaseOpensNoRow(String access, String address, boolean isPermitted) {
    assertThat(isUserRowPermitted(access, "shards: ['jdbc:postgresql://" + address + "']"))
        .isEqualTo(isPermitted);
  }

  @ParameterizedTest
  @CsvSource({"public, 2, false", "public, 1, true", "jwt, 2, true"})
  void tableOfAnotherSystemOpensNoRow(String access, int systemId, boolean isPermitted) {
    String settings =
        "shards: ['jdbc:postgresql://b/db'], system_identifiers: {0: %d}".formatted(systemId);
    assertThat(isUserRowPermitted(access, settings)).isEqualTo(isPermitted);
  }

  @ParameterizedTest
  @CsvSource({"2, false", "1, true"})
  void tableOfAnUnnamedSystemOpensOnlyRowsOfTheSystemThatOriginsName(
      int systemId, boolean isPermitted) {
    assertThat(isUserRowPermitted(Map.of(createOriginRules("public", systemId), 1)))
        .isEqualTo(isPermitted);
  }

  /** The leader is the last of three replicas to get the file that moves and opens the table. */
  @Test
  void tableOfAnUnnamedSystemOpensNoRowWhileOriginsNameDifferentSystems() {
    assertThat(
            isUserRowPermitted(
                Map.of(createOriginRules("public", 2), 2, createOriginRules("jwt", 1), 1)))
        .isFalse();
  }

  private static RuleSet createOriginRules(String access, int systemId) {
    NodeConfig origin =
        parseUserSettings(
            access,
            "shards: ['jdbc:postgresql://b/db'], system_identifiers: {0: %d}".formatted(systemId));
    return AccessRules.create(origin.routes(), origin.postgres()).encode();
  }

  /** Returns whether an edge with a public route and no system_identifiers serves the row. */
  private static boolean isUserRowPermitted(Map<RuleSet, Integer> originCounts) {
    try (AccessControl edge =
        AccessControl.create(parseUserSettings("public", "shards: ['jdbc:postgresql://b/db']"))) {
      edge.applyRouteVotes(
          new Address("edge", 1), RouteVotes.create(originCounts, Map.of(), Role.EDGE));
      return isUserRowPermitted(edge.getBodyPolicy());
    }
  }

  /**
   * The row is from the private table users of a/db on system 1, and the edge lists a table of that
   * name.
   */
  private static boolean isUserRowPermitted(String access, String postgresSettings) {
    NodeConfig edge = parseUserSettings(access, postgresSettings);
    return isUserRowPermitted(new BodyPolicy(edge.routes(), edge.postgres(), false));
  }

  private static boolean isUserRowPermitted(BodyPolicy policy) {
    var row =
        new Value(new Version(0, 1, 0), createUserSource().formatType(), new byte[] {'{', '}'});
    return policy.findRefusal("/users/1", row) == null;
  }

  private static NodeConfig parseUserSettings(String access, String postgresSettings) {
    return ConfigLoader.parse(
        """
        routes: [{path: '/users/{id}/**', access: %s}]
        postgres: {%s, tables: [{table: users, key: '/users/{id}'}]}
        """
            .formatted(access, postgresSettings));
  }

  private static RowSource createUserSource() {
    NodeConfig origin = parseSettings("access: jwt", "{table: users, key: '/users/{id}'}");
    return new TableAccess(origin.routes(), origin.postgres(), false)
        .findSource(origin.postgres().tables().getFirst(), 0, "1");
  }

  private static NodeConfig parseSettings(String access, String table) {
    return ConfigLoader.parse(
        "routes: [{path: '/users/{id}/**', %s}]\n".formatted(access)
            + (table == null
                ? ""
                : "postgres: {shards: ['jdbc:postgresql://a/db'], tables: [%s]}".formatted(table)));
  }

  private static Value createRow(String body) {
    return new Value(
        new Version(0, 1, 0), "application/json", body.getBytes(StandardCharsets.UTF_8));
  }
}
