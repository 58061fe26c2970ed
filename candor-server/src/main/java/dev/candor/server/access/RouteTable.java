package dev.candor.server.access;

import dev.candor.server.config.PathPattern;
import dev.candor.server.config.PatternIndex;
import dev.candor.server.config.RouteConfig;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The {@code routes} setting, indexed so that no lookup grows with its length. Immutable. */
final class RouteTable {
  final int routesHash;
  final int upstreamsHash;
  private final List<Route> routes;
  private final PatternIndex patterns;
  private final List<Route> jwtRoutes;

  /** The folded patterns of {@link #jwtRoutes}, as clients and as applications see their paths. */
  private final PatternIndex jwtPatterns;

  private final PatternIndex prefixedJwtPatterns;

  RouteTable(List<RouteConfig> configs) {
    routesHash = SettingsHashes.hashRoutes(configs);
    upstreamsHash = SettingsHashes.hashUpstreams(configs);
    routes =
        IntStream.range(0, configs.size())
            .mapToObj(index -> Route.compile(configs.get(index), index))
            .toList();
    patterns = new PatternIndex(configs.stream().map(RouteConfig::path).toList());
    jwtRoutes =
        routes.stream().filter(route -> route.config().access() == RouteConfig.Access.JWT).toList();
    jwtPatterns =
        new PatternIndex(
            jwtRoutes.stream().map(route -> route.config().path().foldPattern("")).toList());
    prefixedJwtPatterns =
        new PatternIndex(
            jwtRoutes.stream()
                .map(route -> route.config().path().foldPattern(route.getPathPrefix()))
                .toList());
  }

  /** Returns the first route that matches {@code key}, or null. */
  @Nullable Route findRoute(String key) {
    int index = patterns.findFirst(key);
    return index < 0 ? null : routes.get(index);
  }

  /**
   * Returns, in order, a superset of the JWT routes before {@code exact} that loosely match {@code
   * path} or its {@linkplain Route#translatePath translation} from {@code proxied}, with or without
   * a final slash.
   *
   * @param exact null to search all routes
   */
  List<Route> listAliasCandidates(Route proxied, @Nullable Route exact, String path) {
    int endIndex = exact == null ? routes.size() : exact.index();
    if (jwtRoutes.isEmpty() || jwtRoutes.getFirst().index() >= endIndex) {
      return List.of();
    }
    BitSet matches = new BitSet();
    String folded = PathPattern.foldPath(path);
    jwtPatterns.collectMatches(folded, matches);
    prefixedJwtPatterns.collectMatches(
        PathPattern.foldPath(proxied.getPathPrefix()) + folded, matches);
    return matches.isEmpty()
        ? List.of()
        : matches.stream()
            .mapToObj(jwtRoutes::get)
            .filter(route -> route.index() < endIndex)
            .toList();
  }
}
