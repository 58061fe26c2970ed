package dev.candor.server.access;

import dev.candor.core.collection.CollectionDefinition;
import dev.candor.core.collection.CollectionType;
import dev.candor.core.fill.Value;
import dev.candor.core.read.ReadResult;
import dev.candor.server.config.CollectionRules;
import dev.candor.server.config.PostgresConfig;
import dev.candor.server.config.RouteConfig;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides which values may be sent under one set of routes. A shard builds rows and collections
 * from its committed settings, which can show more than those that these routes were written for.
 * No reason names a route or a column, because the reader may not know them. Thread-safe.
 */
public final class BodyPolicy {
  private static final String REMEDY =
      " than this node's settings permit; give all nodes the same routes and postgres.tables";

  /**
   * What holds for all collections of one definition.
   *
   * @param reason why they are refused, or null
   * @param hasListedColumns tests the rows in a body
   */
  private record Verdict(@Nullable String reason, Predicate<byte[]> hasListedColumns) {}

  private final List<RouteConfig> routes;
  private final @Nullable PostgresConfig postgres;
  private final Map<Integer, Set<String>> originSystemIds;
  private final CollectionRules rules;
  private final @Nullable BodyPolicy other;
  private final ListedColumns columns;
  private final RowSourcePolicy sources;
  private final boolean allowsAnonymous;
  private final Map<String, Verdict> verdictsByContentType = new ConcurrentHashMap<>();

  BodyPolicy(List<RouteConfig> routes, @Nullable PostgresConfig postgres, boolean allowsAnonymous) {
    this(routes, postgres, allowsAnonymous, null);
  }

  /** Also refuses what {@code other} does, as while a reload is pending. */
  BodyPolicy(
      List<RouteConfig> routes,
      @Nullable PostgresConfig postgres,
      boolean allowsAnonymous,
      @Nullable BodyPolicy other) {
    this(routes, postgres, allowsAnonymous, other, Map.of());
  }

  private BodyPolicy(
      List<RouteConfig> routes,
      @Nullable PostgresConfig postgres,
      boolean allowsAnonymous,
      @Nullable BodyPolicy other,
      Map<Integer, Set<String>> originSystemIds) {
    this.routes = routes;
    this.postgres = postgres;
    this.originSystemIds = originSystemIds;
    this.other = other;
    rules = new CollectionRules(routes, postgres);
    columns = new ListedColumns(postgres == null ? List.of() : postgres.tables());
    sources = new RowSourcePolicy(routes, postgres, allowsAnonymous, originSystemIds);
    this.allowsAnonymous = allowsAnonymous;
  }

  /** Returns this policy, given the PostgreSQL systems that the origins name for each shard. */
  BodyPolicy withOriginSystemIds(Map<Integer, Set<String>> systemIds) {
    return systemIds.equals(originSystemIds)
        ? this
        : new BodyPolicy(
            routes,
            postgres,
            allowsAnonymous,
            other == null ? null : other.withOriginSystemIds(systemIds),
            systemIds);
  }

  /** Returns null unless these routes would leak a part of {@code value}. */
  public ReadResult.@Nullable Refused findRefusal(String key, Value value) {
    String reason = findReason(key, value);
    if (reason == null && !sources.permitsType(value.contentType())) {
      reason = "the stored rows are from another table" + REMEDY;
    }
    if (reason == null) {
      return other == null ? null : other.findRefusal(key, value);
    }
    return ReadResult.Refused.forWithheld(Value.createMarker(value.version(), reason));
  }

  private @Nullable String findReason(String key, Value value) {
    byte[] body = value.body();
    if (!CollectionType.isCollection(value.contentType())) {
      return body == null || columns.permitsRow(key, body)
          ? null
          : "the stored row has more columns" + REMEDY;
    }
    Verdict verdict = verdictsByContentType.computeIfAbsent(value.contentType(), this::judgeType);
    return verdict.reason != null || body == null || verdict.hasListedColumns.test(body)
        ? verdict.reason
        : "the collection's rows have more columns" + REMEDY;
  }

  private Verdict judgeType(String contentType) {
    try {
      CollectionDefinition definition = CollectionType.parseDefinition(contentType);
      return new Verdict(
          rules.permitsDefinition(definition, allowsAnonymous)
              ? null
              : "the shard's definition of the collection shows more" + REMEDY,
          columns.createTest(definition));
    } catch (RuntimeException e) {
      return new Verdict(
          "the stored content type is reserved for collections; write the key again", _ -> false);
    }
  }
}
