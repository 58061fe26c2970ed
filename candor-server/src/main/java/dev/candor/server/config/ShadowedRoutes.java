package dev.candor.server.config;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Refuses a route whose restrictions never apply, because earlier routes match all its keys. */
final class ShadowedRoutes {
  private ShadowedRoutes() {}

  static void checkRoutes(List<RouteConfig> routes) {
    List<PathPattern> paths = routes.stream().map(RouteConfig::path).toList();
    PatternIndex patterns = new PatternIndex(paths);
    int maxSegmentCount =
        paths.stream().mapToInt(path -> path.getSegments().size()).max().orElse(0);
    for (int index = 0; index < routes.size(); index++) {
      RouteConfig route = routes.get(index);
      List<Integer> firstMatches =
          listGenericKeys(route.path(), maxSegmentCount).stream().map(patterns::findFirst).toList();
      if (!firstMatches.contains(index)) {
        for (int earlierIndex : firstMatches) {
          RouteConfig earlier = routes.get(earlierIndex);
          ConfigException.require(
              keepsRestrictions(earlier, route),
              "routes[" + index + "].path",
              "%s never applies, because the earlier and less strict route %s matches its keys; put this route first"
                  .formatted(route.path(), earlier.path()));
        }
      }
    }
  }

  private static boolean keepsRestrictions(RouteConfig earlier, RouteConfig route) {
    return earlier.isAsStrictAs(route)
        && (route.access() == RouteConfig.Access.PUBLIC
            || route.findOwnerSegment() < 0
            || route.findOwnerSegment() == earlier.findOwnerSegment());
  }

  /**
   * Returns a key of {@code path} for each segment count up to {@code maxSegmentCount + 1}. Only a
   * wildcard matches the segment {@code *}, so a pattern that matches one covers that count.
   */
  private static List<String> listGenericKeys(PathPattern path, int maxSegmentCount) {
    String fixedPart =
        path.getSegments().stream()
            .map(segment -> PathPattern.isWildcard(segment) ? "/*" : "/" + segment)
            .collect(Collectors.joining());
    int maxSuffixCount = path.matchesSuffix() ? maxSegmentCount + 1 - path.getSegments().size() : 0;
    return IntStream.rangeClosed(0, maxSuffixCount)
        .mapToObj(count -> fixedPart + "/*".repeat(count))
        .map(key -> key.isEmpty() ? "/" : key)
        .toList();
  }
}
