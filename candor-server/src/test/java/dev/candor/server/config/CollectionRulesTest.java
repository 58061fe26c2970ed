package dev.candor.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.candor.core.collection.CollectionDefinition;
import dev.candor.core.collection.CollectionType;
import dev.candor.core.collection.SortColumn;
import dev.candor.server.postgres.catalog.TableCollections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CollectionRulesTest {
  private static final String OWN_ROUTE =
      "{path: '/accounts/{id}/**', access: jwt, placement: {hash: id}}";
  private static final String BOOK_ROUTE =
      "{path: '/books/**', access: public, placement: {shard: 0}}";
  private static final String ORDER_ROUTE =
      "{path: '/orders/{id}/*', access: jwt, placement: {shard: 0}}";

  @Test
  void collectionBesideItsMembersOrWithItsOwnColumnsIsAccepted() {
    assertThat(
            parseTable(
                OWN_ROUTE, "/accounts/{owner}/orders/{id}", "key: '/accounts/{owner}/orders'"))
        .isNotNull();
    NodeConfig config =
        parseTable(
            BOOK_ROUTE + "," + ORDER_ROUTE,
            "/orders/{owner}/{id}",
            "key: '/books/{symbol}', columns: [price], order_by: ['unit price DESC', id]");
    assertThat(config.postgres().tables().getFirst().collections().getFirst().parseOrder())
        .containsExactly(
            new CollectionConfig.OrderTerm("unit price", true),
            new CollectionConfig.OrderTerm("id", false));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        BOOK_ROUTE
            + ","
            + ORDER_ROUTE
            + "|/orders/{owner}/{id}|/books/{symbol}|anyone may read /books/{symbol}",
        ORDER_ROUTE + "|/orders/{owner}/{id}|/orders/{symbol}/{id}|can produce the same keys",
        "{path: '/{kind}/{id}/**', variable: id, access: jwt, placement: {shard: 1}}|/orders/{owner}/{id}|/books/{broker}|a JWT whose sub is {broker} may read",
        "{path: '/accounts/admin/**', access: public, placement: {shard: 0}},"
            + OWN_ROUTE
            + "|/accounts/{owner}/orders/{id}|/accounts/{owner}/orders|must be on one shard",
        OWN_ROUTE
            + "|/accounts/{owner}/orders/{id}|/accounts/{broker}/clients|must be on one shard",
        "{path: '/**', access: public}|/orders/{id}|/books/{symbol}|must be on one shard",
        BOOK_ROUTE
            + ",{path: '/**', access: public, upstream: 'http://app', placement: {shard: 0}}|/orders/{id}|/books/{symbol}|are for only writers"
      })
  void leakOrSplitIsRefused(String routes, String rowKey, String collectionKey, String message) {
    assertThatThrownBy(() -> parseTable(routes, rowKey, "key: '" + collectionKey + "'"))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("collections[0].key")
        .hasMessageContaining(message);
  }

  @Test
  void routeListsTheKeysBelowItOnlyIfItComesFirstAndGuardsThemAlike() {
    String list =
        "{path: '/accounts/{owner}/*', access: jwt, placement: {hash: owner}, collection: true}";
    assertThat(CollectionRules.listDefinitions(parseSettings(list + "," + OWN_ROUTE, "").routes()))
        .containsExactly(CollectionDefinition.forStoredKeys("/accounts/*/*"));
    assertThatThrownBy(() -> parseSettings(OWN_ROUTE + "," + list, ""))
        .hasMessageContaining("put this route first");
    assertThatThrownBy(() -> parseSettings(list.replace("jwt", "public") + "," + OWN_ROUTE, ""))
        .hasMessageContaining("anyone may read");
    assertThatThrownBy(() -> parseSettings(list.replace("/*", "/**"), ""))
        .hasMessageContaining("neither ** nor /");
  }

  @Test
  void keyWithoutARouteCountsAsPublicOnlyWithAnonymousAccess() {
    String list = "{path: '/lists/*', access: public, placement: {shard: 0}, collection: true}";
    var openList = new CollectionRules(ConfigLoader.parse("routes: [" + list + "]").routes(), null);
    openList.checkAccess(true);
    assertThatThrownBy(() -> openList.checkAccess(false)).hasMessageContaining("only writers");

    NodeConfig config =
        ConfigLoader.parse(
            "{routes: [%s], postgres: {shards: ['jdbc:postgresql://a/db'], tables: [{table: orders, key: '/orders/{owner}/{id}', collections: [{key: /all}]}]}}"
                .formatted(ORDER_ROUTE));
    var privateRows = new CollectionRules(config.routes(), config.postgres());
    privateRows.checkAccess(false);
    assertThatThrownBy(() -> privateRows.checkAccess(true))
        .hasMessageContaining("anyone may read /all");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "symbol|columns: [price, size], order_by: [price desc], limit: 5|true",
        "symbol|columns: [size], order_by: [price desc], limit: 2|true",
        "symbol|columns: [size], order_by: [price desc, size], limit: 2|false",
        "symbol|columns: [price, owner], order_by: [price desc], limit: 5|false",
        "symbol|order_by: [price desc], limit: 5|false",
        "symbol|columns: [price], order_by: [price desc], limit: 6|false",
        "symbol|columns: [price], order_by: [price], limit: 5|false",
        "owner|columns: [price], order_by: [price desc], limit: 5|false"
      })
  void publicBookServesOnlyDefinitionsThatShowNoMoreThanItsOwn(
      String keyColumn, String committedSettings, boolean isPermitted) {
    String routes = BOOK_ROUTE + "," + ORDER_ROUTE;
    NodeConfig own =
        parseTable(
            routes,
            "/orders/{owner}/{id}",
            "key: '/books/{symbol}', columns: [price, size], order_by: [price desc], limit: 5");
    NodeConfig open =
        parseTable(
            "{path: '/**', access: public, placement: {shard: 0}}",
            "/orders/{owner}/{id}",
            "key: '/books/{" + keyColumn + "}', " + committedSettings);
    CollectionDefinition committed = createDefinition(open.postgres().tables().getFirst());

    assertThat(
            new CollectionRules(own.routes(), own.postgres()).permitsDefinition(committed, false))
        .isEqualTo(isPermitted);
    assertThat(new CollectionRules(own.routes(), null).permitsDefinition(committed, false))
        .as("private members, and no tables")
        .isFalse();
    assertThat(new CollectionRules(open.routes(), null).permitsDefinition(committed, false))
        .as("public members, and no tables")
        .isTrue();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "''|''|owner id|true",
        "''|price desc|owner id|false",
        "''|id|owner id|false",
        "price|price|serial|true",
        "price|price, size|serial|false",
        "price|price, owner, id|serial|false",
        "price, serial|price|serial|false"
      })
  void limitedBookComparesOnlyAndAllTermsOfItsOrder(
      String ownOrder, String committedOrder, String primaryKey, boolean isPermitted) {
    String routes = BOOK_ROUTE + "," + ORDER_ROUTE;
    String collection = "key: '/books/{symbol}', columns: [price], limit: 5, order_by: [%s]";
    NodeConfig own = parseTable(routes, "/orders/{owner}/{id}", collection.formatted(ownOrder));
    NodeConfig origin =
        parseTable(routes, "/orders/{owner}/{id}", collection.formatted(committedOrder));
    CollectionDefinition committed =
        createDefinition(origin.postgres().tables().getFirst(), primaryKey.split(" "));

    assertThat(
            new CollectionRules(own.routes(), own.postgres()).permitsDefinition(committed, false))
        .isEqualTo(isPermitted);
  }

  @Test
  void jwtRouteServesADefinitionOnlyIfItsMembersHaveTheSameOwner() {
    var rules = new CollectionRules(parseSettings(OWN_ROUTE, "").routes(), null);
    for (String keyColumn : List.of("owner", "broker")) {
      NodeConfig origin =
          parseTable(
              "{path: '/**', access: public, placement: {shard: 0}}",
              "/accounts/{owner}/orders/{id}",
              "key: '/accounts/{" + keyColumn + "}/orders'");
      assertThat(
              rules.permitsDefinition(
                  createDefinition(origin.postgres().tables().getFirst()), false))
          .isEqualTo(keyColumn.equals("owner"));
    }
    assertThat(rules.permitsDefinition(CollectionDefinition.forStoredKeys("/accounts/*"), false))
        .isTrue();
  }

  /** Returns the definition of the table's first collection, encoded and decoded. */
  private static CollectionDefinition createDefinition(
      PostgresConfig.Table table, String... primaryKey) {
    CollectionDefinition unordered = TableCollections.defineUnordered(table).getFirst();
    CollectionDefinition.Rows rows = unordered.rows();
    CollectionConfig collection = table.collections().getFirst();
    List<SortColumn> order =
        TableCollections.markTerms(
            table,
            collection,
            Stream.concat(
                    collection.parseOrder().stream(),
                    Stream.of(primaryKey).map(name -> new CollectionConfig.OrderTerm(name, false)))
                .map(
                    term ->
                        new SortColumn(term.column(), SortColumn.Type.NUMBER, term.isDescending()))
                .toList());
    var orderedRows =
        new CollectionDefinition.Rows(
            rows.keyColumns(), rows.memberKeyColumns(), order, rows.limit(), rows.columns(), null);
    return CollectionType.parseDefinition(
        CollectionType.formatType(
            new CollectionDefinition(unordered.keys(), unordered.members(), orderedRows)));
  }

  private static NodeConfig parseTable(String routes, String rowKey, String collection) {
    return parseSettings(
        routes,
        "postgres: {shards: ['jdbc:postgresql://a/db', 'jdbc:postgresql://b/db'], tables: [{table: orders, key: '%s', collections: [{%s}]}]}"
            .formatted(rowKey, collection));
  }

  private static NodeConfig parseSettings(String routes, String postgres) {
    return ConfigLoader.parse(
        "{shards: [[{host: a}], [{host: b}]], routes: [%s], %s}".formatted(routes, postgres));
  }
}
