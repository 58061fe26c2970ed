package dev.candor.server.access;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.fill.PushPolicy;
import dev.candor.server.config.ConfigLoader;
import dev.candor.server.config.PathPattern;
import dev.candor.server.config.Placement;
import dev.candor.server.config.PlacementConfig;
import dev.candor.server.config.RouteConfig;
import java.lang.management.ManagementFactory;
import java.net.URI;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RouteTableTest {
  /** Has the Kelvin sign and the dotless i, which equal k and i if case is ignored. */
  private static final List<String> LITERALS =
      List.of("", "k", "K", "%E2%84%AA", "i", "%C4%B1", "k%2Fi", "%2A");

  private static final List<String> PATTERN_SEGMENTS =
      Stream.concat(LITERALS.stream(), Stream.of("*", "*")).toList();

  @Test
  void aliasCandidatesIncludeEveryLooseMatchOfLinearScan() {
    int matchCount = 0;
    for (int seed = 0; seed < 200; seed++) {
      Random random = new Random(seed);
      List<RouteConfig> configs = Stream.generate(() -> generateRoute(random)).limit(20).toList();
      RouteTable table = new RouteTable(configs, List.of());
      List<Route> routes =
          IntStream.range(0, configs.size())
              .mapToObj(index -> Route.compile(configs.get(index), index))
              .toList();
      for (int pathIndex = 0; pathIndex < 100; pathIndex++) {
        String path = generatePath(random, LITERALS, 1, 4);
        Route proxied = routes.get(random.nextInt(routes.size()));
        List<Route> expected =
            routes.subList(0, proxied.index()).stream()
                .filter(route -> isAlias(route, proxied, path))
                .toList();
        matchCount += expected.size();

        assertThat(table.listAliasCandidates(proxied, path))
            .as("seed %d, path %s", seed, path)
            .allMatch(route -> route.index() < proxied.index())
            .filteredOn(route -> isAlias(route, proxied, path))
            .isEqualTo(expected);
      }
    }
    assertThat(matchCount).isGreaterThan(5_000);
  }

  /** With a linear scan the ratio exceeds 100, so the bound does not depend on the machine. */
  @Test
  void lookupCostDoesNotGrowWithRouteCount() {
    long fewRoutesNanos = measureLookupCpuNanos(4);

    assertThat(measureLookupCpuNanos(10_000)).isLessThan(20 * fewRoutesNanos);
  }

  private static long measureLookupCpuNanos(int routeCount) {
    List<RouteConfig> configs =
        IntStream.range(0, routeCount)
            .mapToObj(
                index -> createRoute("/tenants/" + index + "/**", "", RouteConfig.Access.PUBLIC))
            .toList();
    Placement placement = new Placement(2, configs);
    Function<String, PushPolicy> policies = RouteConfig.createPushPolicies(configs);
    String path = "/tenants/" + (routeCount - 1) + "/price";
    try (AccessControl access =
        AccessControl.create(ConfigLoader.parse("{}").withRoutes(configs))) {
      long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      for (int count = 0; count < 5_000; count++) {
        assertThat(access.findRoute(path)).isSameAs(configs.getLast());
        assertThat(access.checkPath(path, path, null)).isNull();
        assertThat(placement.applyAsInt(path)).isZero();
        assertThat(policies.apply(path)).isSameAs(PushPolicy.NEVER);
      }
      return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
    }
  }

  private static boolean isAlias(Route route, Route proxied, String path) {
    return route.config().access() == RouteConfig.Access.JWT
        && Stream.of(path, route.translatePath(proxied, path))
            .filter(Objects::nonNull)
            .flatMap(
                alias ->
                    Stream.of(
                        alias,
                        alias.endsWith("/") ? alias.substring(0, alias.length() - 1) : alias + "/"))
            .anyMatch(route.config().path()::matchesLoosely);
  }

  private static RouteConfig generateRoute(Random random) {
    return createRoute(
        generatePath(random, PATTERN_SEGMENTS, 1, 3) + (random.nextInt(3) == 0 ? "/**" : ""),
        generatePath(random, LITERALS, 0, 2),
        random.nextInt(4) == 0 ? RouteConfig.Access.PUBLIC : RouteConfig.Access.JWT);
  }

  private static RouteConfig createRoute(String pattern, String prefix, RouteConfig.Access access) {
    return new RouteConfig(
        new PathPattern(pattern),
        URI.create("http://127.0.0.1" + prefix),
        access,
        null,
        null,
        new PlacementConfig(0, null, null),
        PushPolicy.NEVER,
        List.of(),
        null,
        false,
        false,
        RouteConfig.Consistency.STRICT,
        List.of());
  }

  private static String generatePath(
      Random random, List<String> segments, int minCount, int maxCount) {
    return random
        .ints(random.nextInt(minCount, maxCount + 1), 0, segments.size())
        .mapToObj(index -> "/" + segments.get(index))
        .collect(Collectors.joining());
  }
}
