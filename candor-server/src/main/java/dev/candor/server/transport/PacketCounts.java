package dev.candor.server.transport;

import dev.candor.core.wire.Message;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Counts datagrams by the type of their first message, and TCP frames. Thread-safe. */
final class PacketCounts {
  static final String PATH_PROBE = "path_probe";

  private static final ClassValue<String> TYPE_NAMES =
      new ClassValue<>() {
        @Override
        protected String computeValue(Class<?> type) {
          String packageName = type.getPackageName();
          return (packageName.substring(packageName.lastIndexOf('.') + 1)
                  + type.getSimpleName().replaceAll("(?=[A-Z])", "_"))
              .toLowerCase(Locale.ROOT);
        }
      };

  private record Labels(boolean isSent, boolean usesTcp, boolean isRemote, String type) {}

  private final Map<Labels, LongAdder> counts = new ConcurrentHashMap<>();

  /** Returns the label of {@code message}, such as {@code fill_report}. */
  static String getTypeName(Message message) {
    return TYPE_NAMES.get(message.getClass());
  }

  /** {@code link} is null for a connection whose peer is not yet known. */
  void countPacket(boolean isSent, boolean usesTcp, @Nullable Link link, String type) {
    var labels = new Labels(isSent, usesTcp, link == null || link.isRemote, type);
    counts.computeIfAbsent(labels, _ -> new LongAdder()).increment();
  }

  void register(PrometheusRegistry registry) {
    CounterWithCallback.builder()
        .name("candor_mesh_packets_total")
        .help("Datagrams by the type of their first message, and TCP frames")
        .labelNames("direction", "transport", "scope", "type")
        .callback(
            callback ->
                counts.forEach(
                    (labels, count) ->
                        callback.call(
                            (double) count.sum(),
                            labels.isSent ? "sent" : "received",
                            labels.usesTcp ? "tcp" : "udp",
                            labels.isRemote ? "remote" : "host",
                            labels.type)))
        .register(registry);
  }
}
