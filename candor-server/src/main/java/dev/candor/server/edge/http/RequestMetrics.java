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
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Counts an edge's reads by result. Every series exists from the start. */
public final class RequestMetrics {
  private final Map<ReadResult.Source, CounterDataPoint> servedBySource;
  private final Map<ReadResult.Cause, CounterDataPoint> refusedByCause;
  private final CounterDataPoint refused;

  /** The heartbeats of watches, which count as reads only in {@link #countReads}. */
  private final LongAdder freshHeartbeats = new LongAdder();

  private final Map<ReadResult.Cause, Long> staleHeartbeatsByCause = new ConcurrentHashMap<>();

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

  /** Counts the requests that a flooded connection has shed. */
  public void recordShed(int count) {
    refused.inc(count);
    Objects.requireNonNull(refusedByCause.get(ReadResult.Cause.OVERLOADED)).inc(count);
  }

  /** {@code staleCause} is null for watches that the edge keeps fresh. */
  void recordHeartbeats(int watchCount, ReadResult.@Nullable Cause staleCause) {
    if (staleCause == null) {
      freshHeartbeats.add(watchCount);
    } else {
      staleHeartbeatsByCause.merge(staleCause, (long) watchCount, Long::sum);
    }
  }

  /** Omits the refusals that a client's own {@code Candor-After} causes. Thread-safe. */
  public ReadCounts countReads() {
    SortedMap<String, Long> refusedCounts = new TreeMap<>();
    refusedByCause.forEach(
        (cause, counter) -> {
          long count = counter.getLongValue() + staleHeartbeatsByCause.getOrDefault(cause, 0L);
          if (cause != ReadResult.Cause.UNKNOWN_VERSION
              && cause != ReadResult.Cause.LOST_VERSION
              && count > 0) {
            refusedCounts.put(cause.name().toLowerCase(Locale.ROOT), count);
          }
        });
    return new ReadCounts(
        servedBySource.values().stream().mapToLong(CounterDataPoint::getLongValue).sum()
            + freshHeartbeats.sum(),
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
