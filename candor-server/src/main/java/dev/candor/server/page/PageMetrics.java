package dev.candor.server.page;

import dev.candor.core.page.PageFailure;
import dev.candor.core.page.RenderOutcome;
import dev.candor.server.metrics.Meters;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The metrics of an edge's upstream routes. */
final class PageMetrics {
  private final Counter requests;
  private final Counter purges;

  PageMetrics(PrometheusRegistry registry, CaffeinePageCache cache) {
    requests =
        createCounter(
            registry,
            "candor_edge_upstream_requests_total",
            "Requests to application servers by result");
    purges =
        createCounter(
            registry,
            "candor_edge_purges_total",
            "Purges that followed unsafe requests, by result");
    Stream.of("stored", "not_modified", "unshared", "abandoned", "forwarded")
        .forEach(requests::initLabelValues);
    Stream.of(PageFailure.values()).map(Meters::formatLabel).forEach(requests::initLabelValues);
    Stream.of("confirmed", "dropped").forEach(purges::initLabelValues);
    Meters.registerGauge(
        registry,
        "candor_edge_page_cache_bytes",
        "Bytes counted against pages.cache_size",
        cache::getByteCount);
  }

  void recordRender(RenderOutcome outcome, boolean isNotModified) {
    String result =
        switch (outcome) {
          case RenderOutcome.Failed(PageFailure failure) -> Meters.formatLabel(failure);
          case RenderOutcome.Storable _ -> isNotModified ? "not_modified" : "stored";
          case RenderOutcome.Abandoned _ -> "abandoned";
          case RenderOutcome.Unshared _, RenderOutcome.Oversized _ -> "unshared";
        };
    requests.labelValues(result).inc();
  }

  /** Counts a request whose method is neither GET nor HEAD. */
  void recordForwarded(@Nullable PageFailure failure) {
    requests.labelValues(failure == null ? "forwarded" : Meters.formatLabel(failure)).inc();
  }

  void recordPurge(boolean isConfirmed) {
    purges.labelValues(isConfirmed ? "confirmed" : "dropped").inc();
  }

  private static Counter createCounter(PrometheusRegistry registry, String name, String help) {
    return Meters.registerCounter(registry, name, help, "result");
  }
}
