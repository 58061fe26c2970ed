package dev.candor.server.config;

import dev.candor.core.collection.CollectionDefinition;
import dev.candor.core.collection.WildcardPattern;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Refuses the settings under which a collection would miss a member, or show one to a stranger. */
public final class CollectionRules {
  static final String ANYONE = "anyone";
  static final String WRITERS = "only writers";

  /** A collection and its members, as templates in which one variable has one value. */
  private record Pair(String setting, PathPattern keys, PathPattern members, boolean hasColumns) {}

  private final List<RouteConfig> routes;
  private final List<PostgresConfig.Table> tables;

  public CollectionRules(List<RouteConfig> routes, @Nullable PostgresConfig postgres) {
    this.routes = routes;
    tables = postgres == null ? List.of() : postgres.tables();
  }

  /** Returns the definitions of the routes that have {@code collection: true}. */
  public static List<CollectionDefinition> listDefinitions(List<RouteConfig> routes) {
    return routes.stream()
        .filter(RouteConfig::collection)
        .map(route -> new KeyTemplate(nameWildcards(route.path())).formatWildcards())
        .map(CollectionDefinition::forStoredKeys)
        .toList();
  }

  /** Returns the patterns of the members that a collection shows whole. */
  public List<PathPattern> listShownMembers() {
    return listPairs().stream().filter(pair -> !pair.hasColumns).map(Pair::members).toList();
  }

  /**
   * Checks who may read, once it is known who may read a key without a route.
   *
   * @throws ConfigException if a reader of a collection may not read one of its members
   */
  public void checkAccess(boolean allowsAnonymous) {
    String unrouted = allowsAnonymous ? ANYONE : WRITERS;
    listPairs().forEach(pair -> checkReaders(pair, unrouted, unrouted));
  }

  /**
   * Returns whether these routes may serve a body that was built from {@code definition}: its
   * readers may read its members, or these tables list a collection that shows at least as much.
   */
  public boolean permitsDefinition(CollectionDefinition definition, boolean allowsAnonymous) {
    if (permitsMembers(definition, allowsAnonymous)) {
      return true;
    }
    CollectionDefinition.Rows rows = definition.rows();
    List<String> keys = createKeyTemplate(definition).getSegments();
    List<String> members = createMemberTemplate(definition).getSegments();
    return rows != null
        && tables.stream()
            .filter(table -> table.key().getSegments().equals(members))
            .flatMap(table -> table.collections().stream())
            .filter(own -> own.key().getSegments().equals(keys))
            .anyMatch(own -> showsAtLeast(own, rows));
  }

  /** Returns whether every reader of a collection of {@code definition} may read its members. */
  public boolean permitsMembers(CollectionDefinition definition, boolean allowsAnonymous) {
    String unrouted = allowsAnonymous ? ANYONE : WRITERS;
    return findLeak(
            createKeyTemplate(definition), createMemberTemplate(definition), unrouted, unrouted)
        .isEmpty();
  }

  private static PathPattern createKeyTemplate(CollectionDefinition definition) {
    CollectionDefinition.Rows rows = definition.rows();
    return createTemplate(definition.keys(), rows == null ? null : rows.keyColumns());
  }

  private static PathPattern createMemberTemplate(CollectionDefinition definition) {
    CollectionDefinition.Rows rows = definition.rows();
    return createTemplate(definition.members(), rows == null ? null : rows.memberKeyColumns());
  }

  /** Returns the path and the readers of each route that decides on a key of {@code keys}. */
  List<Map.Entry<String, String>> listReadersByRoute(
      WildcardPattern keys, boolean allowsAnonymous) {
    PathPattern template = createTemplate(keys, null);
    return listRoutes(template).stream()
        .map(
            route ->
                route
                    .map(
                        found ->
                            Map.entry(found.path().toString(), describeReaders(found, template)))
                    .orElse(Map.entry("", allowsAnonymous ? ANYONE : WRITERS)))
        .toList();
  }

  private static boolean showsAtLeast(CollectionConfig own, CollectionDefinition.Rows rows) {
    List<CollectionConfig.OrderTerm> order =
        rows.listOrderTerms().stream()
            .map(column -> new CollectionConfig.OrderTerm(column.name(), column.isDescending()))
            .toList();
    return !rows.columns().isEmpty()
        && own.columns().containsAll(rows.columns())
        && (own.limit() == null || (own.limit() >= rows.limit() && own.parseOrder().equals(order)));
  }

  /** {@code columns} name the wildcards of {@code pattern}, and are null for stored keys. */
  private static PathPattern createTemplate(
      WildcardPattern pattern, @Nullable List<String> columns) {
    return columns == null
        ? nameWildcards(new PathPattern(pattern.text()))
        : new PathPattern(
            pattern.formatKey(columns.stream().map(name -> "{" + name + "}").toList()));
  }

  /** Checks what is wrong under any {@code access.allow_anonymous}, which a launcher may set. */
  void checkSettings(int shardCount) {
    List<PathPattern> usedKeys =
        new ArrayList<>(tables.stream().map(PostgresConfig.Table::key).toList());
    for (Pair pair : listPairs()) {
      for (PathPattern other : usedKeys) {
        ConfigException.require(
            !new KeyTemplate(pair.keys).overlaps(other),
            pair.setting,
            "can produce the same keys as " + other);
      }
      usedKeys.add(pair.keys);
      checkPlacement(pair, shardCount);
      checkReaders(pair, WRITERS, ANYONE);
    }
  }

  private List<Pair> listPairs() {
    List<Pair> pairs = new ArrayList<>();
    for (int tableIndex = 0; tableIndex < tables.size(); tableIndex++) {
      PostgresConfig.Table table = tables.get(tableIndex);
      for (int index = 0; index < table.collections().size(); index++) {
        CollectionConfig collection = table.collections().get(index);
        String setting = "postgres.tables[%d].collections[%d].key".formatted(tableIndex, index);
        pairs.add(
            new Pair(setting, collection.key(), table.key(), !collection.columns().isEmpty()));
      }
    }
    for (int index = 0; index < routes.size(); index++) {
      if (routes.get(index).collection()) {
        String setting = "routes[" + index + "].collection";
        PathPattern keys = nameWildcards(routes.get(index).path());
        for (RouteConfig earlier : routes.subList(0, index)) {
          ConfigException.require(
              !new KeyTemplate(keys).overlaps(earlier.path()),
              setting,
              "the earlier route " + earlier.path() + " matches its keys; put this route first");
        }
        pairs.add(new Pair(setting, keys, nameWildcards(new PathPattern(keys + "/*")), false));
      }
    }
    return pairs;
  }

  private void checkPlacement(Pair pair, int shardCount) {
    Set<String> rules = describeRoutes(pair.keys, route -> describePlacement(route, pair.keys));
    rules.addAll(describeRoutes(pair.members, route -> describePlacement(route, pair.members)));
    ConfigException.require(
        shardCount == 1 || rules.size() == 1,
        pair.setting,
        "%s and its members %s must be on one shard, but are placed by %s; give the routes of both the same placement, by one shard or by a variable that both have"
            .formatted(pair.keys, pair.members, rules.stream().sorted().toList()));
  }

  private void checkReaders(Pair pair, String unroutedKeyReaders, String unroutedMemberReaders) {
    if (!pair.hasColumns) {
      findLeak(pair.keys, pair.members, unroutedKeyReaders, unroutedMemberReaders)
          .ifPresent(
              leak -> {
                throw new ConfigException(pair.setting, leak);
              });
    }
  }

  /** Describes a reader of {@code keys} who may not read one of {@code members}. */
  private Optional<String> findLeak(
      PathPattern keys,
      PathPattern members,
      String unroutedKeyReaders,
      String unroutedMemberReaders) {
    Set<String> readers = listReaders(keys, unroutedKeyReaders);
    readers.remove(WRITERS);
    for (String allowed : listReaders(members, unroutedMemberReaders)) {
      for (String reader : readers) {
        if (!allowed.equals(ANYONE) && !allowed.equals(reader)) {
          return Optional.of(
              "%s may read %s, but its members %s are for %s; give both the same access, or for a table list the collection's own columns"
                  .formatted(reader, keys, members, allowed));
        }
      }
    }
    return Optional.empty();
  }

  private Set<String> describeRoutes(
      PathPattern template, Function<Optional<RouteConfig>, String> describer) {
    return listRoutes(template).stream()
        .map(describer)
        .collect(Collectors.toCollection(HashSet::new));
  }

  /** Returns each route that can be the first to match a key of {@code template}, or none. */
  private List<Optional<RouteConfig>> listRoutes(PathPattern template) {
    List<Optional<RouteConfig>> found = new ArrayList<>();
    KeyTemplate keys = new KeyTemplate(template);
    for (RouteConfig route : routes) {
      if (keys.overlaps(route.path())) {
        found.add(Optional.of(route));
        // Only a wildcard matches "*", so such a route covers every key.
        if (route.path().matches(keys.formatWildcards())) {
          return found;
        }
      }
    }
    found.add(Optional.empty());
    return found;
  }

  private static String describePlacement(Optional<RouteConfig> route, PathPattern template) {
    PlacementConfig placement = route.map(RouteConfig::placement).orElse(null);
    if (placement == null) {
      return "the hash of " + template;
    }
    if (placement.shard() != null) {
      return "shard " + placement.shard();
    }
    String variable =
        placement.hash() != null ? placement.hash() : Objects.requireNonNull(placement.modulo());
    return (placement.hash() != null ? "the hash of " : "the modulo of ")
        + template.getSegments().get(route.orElseThrow().path().findVariable(variable));
  }

  private Set<String> listReaders(PathPattern template, String unroutedReaders) {
    return describeRoutes(
        template,
        route -> route.map(found -> describeReaders(found, template)).orElse(unroutedReaders));
  }

  private static String describeReaders(RouteConfig route, PathPattern template) {
    if (route.upstream() != null) {
      return WRITERS;
    }
    return route.access() == RouteConfig.Access.PUBLIC
        ? ANYONE
        : "a JWT whose %s is %s"
            .formatted(route.claim(), template.getSegments().get(route.findOwnerSegment()));
  }

  /** Gives each {@code *} a name, so that it counts as a variable. */
  private static PathPattern nameWildcards(PathPattern pattern) {
    List<String> segments = pattern.getSegments();
    return new PathPattern(
        IntStream.range(0, segments.size())
            .mapToObj(
                index ->
                    segments.get(index).equals("*")
                        ? "{segment_" + (index + 1) + "}"
                        : segments.get(index))
            .collect(Collectors.joining("/", "/", "")));
  }
}
