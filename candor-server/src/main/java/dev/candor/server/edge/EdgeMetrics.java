package dev.candor.server.edge;

import static dev.candor.server.metrics.Meters.registerGauge;

import dev.candor.core.causal.CausalState;
import dev.candor.core.edge.EdgeNode;
import dev.candor.core.lease.LeaseClock;
import dev.candor.core.status.Configuration;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.function.Supplier;

/** The metrics of an edge's streams and cache. A scrape never enters the mesh thread. */
final class EdgeMetrics {
  private EdgeMetrics() {}

  static void registerSettings(
      PrometheusRegistry registry, String region, Supplier<Configuration> configuration) {
    GaugeWithCallback.builder()
        .name("candor_edge_settings")
        .help("1, with the hashes of the settings in force")
        .labelNames("release", "edge_region", "routes", "upstreams", "access")
        .callback(
            callback -> {
              Configuration current = configuration.get();
              callback.call(
                  1,
                  current.release(),
                  region,
                  Configuration.formatHash(current.routesHash()),
                  Configuration.formatHash(current.upstreamsHash()),
                  Configuration.formatHash(current.accessHash()));
            })
        .register(registry);
  }

  static void register(
      PrometheusRegistry registry, EdgeNode node, CaffeineEntryCache cache, LeaseClock clock) {
    CausalState state = node.getCausalState();
    CounterWithCallback.builder()
        .name("candor_edge_invalidations_total")
        .help("Key IDs received")
        .callback(callback -> callback.call((double) node.getInvalidationCount()))
        .register(registry);
    GaugeWithCallback.builder()
        .name("candor_edge_lease_age_seconds")
        .help("Provable age of this edge's knowledge of a shard")
        .labelNames("shard")
        .callback(
            callback -> {
              for (int shard = 0; shard < state.getShardCount(); shard++) {
                long ageNanos = state.getStream(shard).getLeaseAgeNanos(clock.readNanos());
                callback.call(Math.max(0, ageNanos) / 1e9, Integer.toString(shard));
              }
            })
        .register(registry);
    registerGauge(
        registry,
        "candor_edge_cache_bytes",
        "Bytes counted against the cache size",
        () -> cache.getByteCount() + node.getSlotLogs().getUsedBytes());
    registerGauge(
        registry, "candor_edge_cache_entries", "Entries in the cache", cache::getEntryCount);
    registerGauge(
        registry,
        "candor_edge_slot_keys",
        "Keys that this edge holds for its region",
        node.getSlotLogs()::getKeyCount);
  }
}
