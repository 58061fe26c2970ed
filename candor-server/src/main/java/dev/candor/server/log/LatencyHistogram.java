package dev.candor.server.log;

import dev.candor.server.config.PathPattern;
import dev.candor.server.config.PatternIndex;
import dev.candor.server.config.RouteConfig;
import dev.candor.server.http.CandorHeaders;
import dev.candor.server.metrics.Meters;
import io.netty.handler.codec.http.HttpResponse;
import io.prometheus.metrics.core.datapoints.DistributionDataPoint;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * {@code candor_edge_request_seconds}. A series exists from its first read, because most routes
 * never have some of the results. Thread-safe.
 */
public final class LatencyHistogram {
  /** How a read ended. */
  enum Result {
    HIT,
    MISS,
    REVALIDATED,
    REFUSED,
    /** Any answer without {@code Cache-Status}, such as a 401. */
    OTHER;

    static Result classify(HttpResponse head) {
      return classify(RequestObserver.findCacheStatus(head.headers()), head.status().code() == 503);
    }

    static Result classify(@Nullable String cacheStatus, boolean isRefusal) {
      if (cacheStatus == null) {
        return isRefusal ? REFUSED : OTHER;
      }
      return cacheStatus.contains(CandorHeaders.HIT_STATUS)
          ? HIT
          : cacheStatus.contains("fwd-status=304") ? REVALIDATED : MISS;
    }
  }

  private static final int RESULT_COUNT = Result.values().length;
  private static final List<PathPattern> ENDPOINTS =
      List.of(new PathPattern("/_candor/snapshot"), new PathPattern("/_candor/watch"));
  private static final PathPattern ANY_PATH = new PathPattern("/**");

  private record Route(PathPattern path, AtomicReferenceArray<DistributionDataPoint> series) {}

  private record RouteIndex(List<Route> routes, PatternIndex patterns) {}

  private final Histogram histogram;
  private volatile RouteIndex index = new RouteIndex(List.of(), new PatternIndex(List.of()));

  public LatencyHistogram(PrometheusRegistry registry, List<RouteConfig> configs) {
    histogram =
        Histogram.builder()
            .name("candor_edge_request_seconds")
            .help("Time from a read's request head to its response head")
            .labelNames("route", "result")
            .classicOnly()
            .classicUpperBounds(
                0.0001, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 10)
            .withoutExemplars()
            .register(registry);
    setRoutes(configs);
  }

  /** Keeps the series of the routes that remain, and removes the others. */
  public void setRoutes(List<RouteConfig> configs) {
    List<PathPattern> paths =
        Stream.of(ENDPOINTS.stream(), configs.stream().map(RouteConfig::path), Stream.of(ANY_PATH))
            .flatMap(Function.identity())
            .toList();
    List<Route> routes =
        paths.stream()
            .map(path -> new Route(path, new AtomicReferenceArray<>(RESULT_COUNT)))
            .toList();
    index = new RouteIndex(routes, new PatternIndex(paths));
    Set<String> labels = paths.stream().map(PathPattern::toString).collect(Collectors.toSet());
    histogram.removeIf(labelValues -> !labels.contains(labelValues.getFirst()));
  }

  @SuppressWarnings("EnumOrdinal")
  void recordRead(String path, Result result, long durationNanos) {
    Route route = findRoute(path);
    DistributionDataPoint series = route.series.get(result.ordinal());
    if (series == null) {
      series = histogram.labelValues(route.path.toString(), Meters.formatLabel(result));
      route.series.set(result.ordinal(), series);
    }
    series.observe(durationNanos / 1e9);
  }

  private Route findRoute(String path) {
    RouteIndex current = index;
    return current.routes.get(current.patterns.findFirst(path));
  }
}
