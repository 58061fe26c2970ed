package dev.candor.server.origin;

import static dev.candor.server.metrics.Meters.formatLabel;

import dev.candor.client.Version;
import dev.candor.core.fill.FillObserver;
import dev.candor.core.fill.FillReason;
import dev.candor.core.origin.OriginStatus;
import dev.candor.core.origin.WriteRequest;
import dev.candor.core.origin.WriteResult;
import dev.candor.server.metrics.Meters;
import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** The origin's Prometheus metrics. */
final class OriginMetrics implements FillObserver {
  /** The data points of one region, whose lookup by labels cost more than encoding a push. */
  private static final class RegionCounters {
    final Map<Result, CounterDataPoint> results = new EnumMap<>(Result.class);
    final Map<FillReason, CounterDataPoint> reasons = new EnumMap<>(FillReason.class);
  }

  /** Confined to the mesh thread. */
  private final Map<String, RegionCounters> countersByRegion = new HashMap<>();

  private final PrometheusRegistry registry;
  private final Counter fills;
  private final Counter fillReasons;
  private final Counter logEvents;
  private final Counter writes;
  private final CounterDataPoint successfulWrites;
  private final Counter writtenKeys;
  private final Counter leaderships;
  private final Histogram commitSeconds;

  OriginMetrics(PrometheusRegistry registry, String ownRegion) {
    this.registry = registry;
    fills = createCounter("fills", "Keys sent to a region", "region", "result");
    fillReasons = createCounter("fill_reasons", "Why regions asked for keys", "region", "reason");
    logEvents =
        createCounter(
            "value_log_events",
            "Grants, discarded and split requests, and skipped pushes",
            "region",
            "event");
    writes = createCounter("writes", "Write requests for this shard", "result");
    successfulWrites = writes.labelValues("written");
    writtenKeys = createCounter("written_keys", "Acknowledged puts and deletes of keys");
    leaderships = createCounter("leaderships", "Times that this replica became the leader");
    commitSeconds =
        Histogram.builder()
            .name("candor_origin_commit_seconds")
            .help("Time to build a group commit and make it durable")
            .classicOnly()
            .classicExponentialUpperBounds(0.001, 2, 13)
            .withoutExemplars()
            .register(registry);
    for (Result result : Result.values()) {
      fills.initLabelValues(ownRegion, formatLabel(result));
    }
  }

  void registerStatus(Supplier<OriginStatus.State> reportedState, Supplier<OriginStatus> status) {
    GaugeWithCallback.builder()
        .name("candor_origin_state")
        .help("1 for the replica's current state")
        .labelNames("state")
        .callback(
            callback -> {
              OriginStatus.State current = reportedState.get();
              for (OriginStatus.State state : OriginStatus.State.values()) {
                callback.call(state == current ? 1 : 0, formatLabel(state));
              }
            })
        .register(registry);
    registerGauge("keys", "Stored keys, at the leader", () -> status.get().keyCount());
    registerGauge("sealed_tick", "The last sealed tick", () -> status.get().position().tick());
    registerGauge("queued_bytes", "Writes that await a commit", () -> status.get().queuedBytes());
  }

  void registerGauge(String name, String help, LongSupplier value) {
    Meters.registerGauge(registry, "candor_origin_" + name, help, value::getAsLong);
  }

  @Override
  public void onFill(String region, String key, Version version, Result result, FillReason reason) {
    RegionCounters counters = countersByRegion.computeIfAbsent(region, _ -> new RegionCounters());
    incrementCounter(counters.results, fills, region, result);
    incrementCounter(counters.reasons, fillReasons, region, reason);
  }

  @Override
  public void onLogEvents(String region, LogEvent event, int count) {
    logEvents.labelValues(region, formatLabel(event)).inc(count);
  }

  void recordWrite(WriteRequest request, WriteResult result) {
    switch (result) {
      case WriteResult.Written _ -> {
        successfulWrites.inc();
        writtenKeys.inc(request.changes().size());
      }
      case WriteResult.Refused refused -> writes.labelValues(formatLabel(refused.cause())).inc();
      case WriteResult.Indeterminate _ -> writes.labelValues("indeterminate").inc();
    }
  }

  void recordCommit(long durationNanos) {
    commitSeconds.observe(durationNanos / 1e9);
  }

  void recordLeadership() {
    leaderships.inc();
  }

  private static <E extends Enum<E>> void incrementCounter(
      Map<E, CounterDataPoint> dataPoints, Counter counter, String region, E label) {
    CounterDataPoint dataPoint = dataPoints.get(label);
    if (dataPoint == null) {
      dataPoint = counter.labelValues(region, formatLabel(label));
      dataPoints.put(label, dataPoint);
    }
    dataPoint.inc();
  }

  private Counter createCounter(String name, String help, String... labelNames) {
    return Meters.registerCounter(registry, "candor_origin_" + name + "_total", help, labelNames);
  }
}
