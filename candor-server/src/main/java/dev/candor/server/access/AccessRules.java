package dev.candor.server.access;

import dev.candor.core.fill.PushPolicy;
import dev.candor.core.routes.RuleSet;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import dev.candor.server.config.PathPattern;
import dev.candor.server.config.PostgresConfig;
import dev.candor.server.config.RouteConfig;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The part of a node's settings that says who may read, as other nodes are told it.
 *
 * @param formerRoutes those that reloads have removed, the latest first. They tell a path that was
 *     closed from one that the node has yet to learn of
 * @param systemIds the entries of {@code postgres.system_identifiers}
 */
record AccessRules(
    List<Rule> routes, List<FormerRoute> formerRoutes, List<Map.Entry<Integer, String>> systemIds) {
  private static final int MAX_FORMER_ROUTE_COUNT = 1_024;

  /**
   * One route.
   *
   * @param upstreamPath null for stored keys. The upstream's address may differ between regions
   * @param claim null for a public route
   */
  record Rule(
      String path,
      @Nullable String upstreamPath,
      @Nullable String claim,
      @Nullable String variable) {
    static Rule create(RouteConfig route) {
      return new Rule(
          route.path().toString(),
          route.upstream() == null ? null : route.upstream().getRawPath(),
          route.access() == RouteConfig.Access.JWT ? route.claim() : null,
          route.variable());
    }

    RouteConfig toConfig() {
      return new RouteConfig(
          new PathPattern(path),
          upstreamPath == null ? null : URI.create("http://upstream" + upstreamPath),
          claim == null ? RouteConfig.Access.PUBLIC : RouteConfig.Access.JWT,
          claim,
          variable,
          null,
          PushPolicy.RECENT,
          List.of(),
          null,
          false,
          false,
          RouteConfig.Consistency.STRICT,
          List.of());
    }

    FormerRoute toFormerRoute() {
      return new FormerRoute(path, upstreamPath != null);
    }
  }

  record FormerRoute(String path, boolean isProxied) {}

  static AccessRules create(List<RouteConfig> routes, @Nullable PostgresConfig postgres) {
    return new AccessRules(
        routes.stream().map(Rule::create).toList(),
        List.of(),
        postgres == null
            ? List.of()
            : IntStream.range(0, postgres.shards().size())
                .mapToObj(shard -> Map.entry(shard, postgres.getSystemId(shard, "")))
                .filter(entry -> !entry.getValue().isEmpty())
                .toList());
  }

  /** Returns these rules as the successor of {@code previous}. */
  AccessRules withFormerRoutes(AccessRules previous) {
    Set<FormerRoute> kept = routes.stream().map(Rule::toFormerRoute).collect(Collectors.toSet());
    return new AccessRules(
        routes,
        Stream.concat(
                previous.routes.stream().map(Rule::toFormerRoute), previous.formerRoutes.stream())
            .filter(route -> !kept.contains(route))
            .distinct()
            .limit(MAX_FORMER_ROUTE_COUNT)
            .toList(),
        systemIds);
  }

  /** Returns whether these rules can refuse a request that {@code own} admits. */
  boolean mayRestrict(AccessRules own) {
    return !routes.equals(own.routes)
        && (!formerRoutes.isEmpty() || routes.stream().map(Rule::claim).anyMatch(Objects::nonNull));
  }

  RuleSet encode() {
    if (routes.isEmpty() && formerRoutes.isEmpty()) {
      return RuleSet.NONE;
    }
    WireWriter writer = new WireWriter();
    writer.writeList(
        routes,
        (rule, out) -> {
          out.writeString(rule.path);
          out.writeOptional(rule.upstreamPath, (text, _) -> out.writeString(text));
          out.writeOptional(rule.claim, (text, _) -> out.writeString(text));
          out.writeOptional(rule.variable, (text, _) -> out.writeString(text));
        });
    writer.writeList(
        formerRoutes,
        (route, out) -> {
          out.writeString(route.path);
          out.writeBoolean(route.isProxied);
        });
    writer.writeList(
        systemIds,
        (entry, out) -> {
          out.writeVarLong(entry.getKey());
          out.writeString(entry.getValue());
        });
    return new RuleSet(writer.toByteArray());
  }

  /** Ignores any bytes that a later release appends. */
  static AccessRules decode(RuleSet rules) {
    WireReader reader = new WireReader(rules.getBytes());
    return new AccessRules(
        reader.readList(
            in ->
                new Rule(
                    in.readString(),
                    in.readOptional(WireReader::readString),
                    in.readOptional(WireReader::readString),
                    in.readOptional(WireReader::readString))),
        reader.readList(in -> new FormerRoute(in.readString(), in.readBoolean())),
        reader.readList(in -> Map.entry(in.readVarInt(Integer.MAX_VALUE), in.readString())));
  }
}
