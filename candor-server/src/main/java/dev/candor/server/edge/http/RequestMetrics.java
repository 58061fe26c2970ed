package dev.candor.server.edge.http;

import dev.candor.core.read.ReadResult;
import dev.candor.core.status.ReadCounts;
import dev.candor.server.metrics.Meters;
import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;

/** Counts an edge's reads by result. Every series exists from the start. */
public final class RequestMetrics {
  private final Map<ReadResult.Source, CounterDataPoint> servedBySource;
  private final Map<ReadResult.Cause, CounterDataPoint> refusedByCause;
  private final CounterDataPoint refused;

  RequestMetrics(PrometheusRegistry registry) {
    Counter requests =
        Meters.registerCounter(
            registry, "candor_edge_requests_total", "Reads by result.", "result");
    Counter refusals =
        Meters.registerCounter(
            registry, "candor_edge_refusals_total", "Refused reads by cause.", "cause");
    servedBySource = createSeries(requests, ReadResult.Source.class);
    refusedByCause = createSeries(refusals, ReadResult.Cause.class);
    refused = requests.labelValues("refused");
  }

  public void recordServed(ReadResult.Source source) {
    Objects.requireNonNull(servedBySource.get(source)).inc();
  }

  public void recordRefused(ReadResult.Cause cause) {
    refused.inc();
    Objects.requireNonNull(refusedByCause.get(cause)).inc();
  }

  /** Omits the refusals that a client's own {@code Candor-After} causes. Thread-safe. */
  public ReadCounts countReads() {
    SortedMap<String, Long> refusedCounts = new TreeMap<>();
    refusedByCause.forEach(
        (cause, counter) -> {
          if (cause != ReadResult.Cause.UNKNOWN_VERSION
              && cause != ReadResult.Cause.LOST_VERSION
              && counter.getLongValue() > 0) {
            refusedCounts.put(cause.name().toLowerCase(Locale.ROOT), counter.getLongValue());
          }
        });
    return new ReadCounts(
        servedBySource.values().stream().mapToLong(CounterDataPoint::getLongValue).sum(),
        refusedCounts,
        List.of());
  }

  private static <E extends Enum<E>> Map<E, CounterDataPoint> createSeries(
      Counter counter, Class<E> labels) {
    Map<E, CounterDataPoint> series = new EnumMap<>(labels);
    for (E label : EnumSet.allOf(labels)) {
      series.put(label, counter.labelValues(label.name().toLowerCase(Locale.ROOT)));
    }
    return series;
  }
}
