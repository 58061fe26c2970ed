package dev.candor.server.transport;

import static dev.candor.server.metrics.Meters.registerGauge;

import dev.candor.core.wire.TrafficKind;
import dev.candor.server.metrics.Meters;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;

/** The transport's counters. Thread-safe. */
final class MeshMetrics {
  final PacketCounts packets = new PacketCounts();

  private final Counters<TrafficKind> sentBytes = new Counters<>(TrafficKind.class);
  private final Counters<TrafficKind> receivedBytes = new Counters<>(TrafficKind.class);
  private final Counters<MeshError> errors = new Counters<>(MeshError.class);
  private volatile int connectionCount;
  private volatile int sessionCount;

  private static final class Counters<E extends Enum<E>> {
    private final Map<E, LongAdder> values;

    Counters(Class<E> labelType) {
      values = new EnumMap<>(labelType);
      EnumSet.allOf(labelType).forEach(label -> values.put(label, new LongAdder()));
    }

    void add(E label, long amount) {
      Objects.requireNonNull(values.get(label)).add(amount);
    }

    void forEach(BiConsumer<String, Long> consumer) {
      values.forEach((label, value) -> consumer.accept(Meters.formatLabel(label), value.sum()));
    }
  }

  void addSentBytes(TrafficKind kind, int byteCount) {
    sentBytes.add(kind, byteCount);
  }

  void addReceivedBytes(TrafficKind kind, int byteCount) {
    receivedBytes.add(kind, byteCount);
  }

  void countError(MeshError error) {
    errors.add(error, 1);
  }

  void setGauges(int connectionCount, int sessionCount) {
    this.connectionCount = connectionCount;
    this.sessionCount = sessionCount;
  }

  void register(PrometheusRegistry registry) {
    packets.register(registry);
    CounterWithCallback.builder()
        .name("candor_mesh_bytes_total")
        .help("Mesh traffic, with framing")
        .labelNames("direction", "kind")
        .callback(
            callback -> {
              sentBytes.forEach((kind, value) -> callback.call(value, "sent", kind));
              receivedBytes.forEach((kind, value) -> callback.call(value, "received", kind));
            })
        .register(registry);
    CounterWithCallback.builder()
        .name("candor_mesh_errors_total")
        .help("Discarded datagrams and failed connections")
        .labelNames("reason")
        .callback(callback -> errors.forEach((reason, value) -> callback.call(value, reason)))
        .register(registry);
    registerGauge(
        registry, "candor_mesh_connections", "Open TCP connections", () -> connectionCount);
    registerGauge(registry, "candor_mesh_sessions", "Datagram sessions", () -> sessionCount);
  }
}
