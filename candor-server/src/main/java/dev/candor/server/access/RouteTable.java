package dev.candor.server.access;

import dev.candor.server.config.PathPattern;
import dev.candor.server.config.PatternIndex;
import dev.candor.server.config.RouteConfig;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The {@code routes} setting, indexed so that no lookup grows with its length. Immutable. */
final class RouteTable {
  final int routesHash;
  final int upstreamsHash;
  final boolean hasPrivateRoutes;
  private final List<Route> routes;
  private final PatternIndex patterns;
  private final PatternIndex shownMembers;

  /** The folded patterns of {@link #routes}, as clients and as applications see their paths. */
  private final PatternIndex foldedPatterns;

  private final PatternIndex prefixedPatterns;

  /** The indexes of the routes that follow a JWT route, or a stricter one with an upstream. */
  private final BitSet aliasedIndexes = new BitSet();

  /** {@code shownMembers} are the patterns of the keys that a collection shows whole. */
  RouteTable(List<RouteConfig> configs, List<PathPattern> shownMembers) {
    routesHash = SettingsHashes.hashRoutes(configs);
    upstreamsHash = SettingsHashes.hashUpstreams(configs);
    routes =
        IntStream.range(0, configs.size())
            .mapToObj(index -> Route.compile(configs.get(index), index))
            .toList();
    hasPrivateRoutes = routes.stream().anyMatch(Route::isPrivate);
    patterns = new PatternIndex(configs.stream().map(RouteConfig::path).toList());
    this.shownMembers = new PatternIndex(shownMembers);
    foldedPatterns =
        new PatternIndex(configs.stream().map(config -> config.path().foldPattern("")).toList());
    prefixedPatterns =
        new PatternIndex(
            routes.stream()
                .map(route -> route.config().path().foldPattern(route.getPathPrefix()))
                .toList());
    Map<List<?>, Route> earlierByRestrictions = new HashMap<>();
    for (Route route : routes) {
      RouteConfig config = route.config();
      aliasedIndexes.set(
          route.index(),
          earlierByRestrictions.values().stream().anyMatch(earlier -> restricts(earlier, route)));
      earlierByRestrictions.putIfAbsent(
          List.of(
              route.isProxied(),
              config.access(),
              config.corsOrigins(),
              config.cacheWithCookies(),
              config.consistency()),
          route);
    }
  }

  /** Returns the first route that matches {@code key}, or null. */
  @Nullable Route findRoute(String key) {
    int index = patterns.findFirst(key);
    return index < 0 ? null : routes.get(index);
  }

  Set<String> getCorsOrigins(String path) {
    Route route = findRoute(path);
    return route == null ? Set.of() : route.corsOrigins();
  }

  boolean isShownMember(String key) {
    return shownMembers.findFirst(key) >= 0;
  }

  /**
   * Returns, in order, a superset of the routes before {@code proxied} that can restrict its pages,
   * and that loosely match {@code path} or its {@linkplain Route#translatePath translation}.
   */
  List<Route> listAliasCandidates(Route proxied, String path) {
    if (!aliasedIndexes.get(proxied.index())) {
      return List.of();
    }
    BitSet matches = new BitSet();
    String folded = PathPattern.foldPath(path);
    foldedPatterns.collectMatches(folded, matches);
    prefixedPatterns.collectMatches(
        PathPattern.foldPath(proxied.getPathPrefix()) + folded, matches);
    matches.clear(proxied.index(), routes.size());
    return matches.isEmpty()
        ? List.of()
        : matches.stream()
            .mapToObj(routes::get)
            .filter(route -> restricts(route, proxied))
            .toList();
  }

  private static boolean restricts(Route earlier, Route proxied) {
    return earlier.isPrivate()
        || (earlier.isProxied() && !proxied.config().isAsStrictAs(earlier.config()));
  }
}
