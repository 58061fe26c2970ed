package dev.candor.server.admin;

import dev.candor.server.metrics.Meters;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.time.Instant;
import java.util.Map;
import java.util.function.Supplier;

/** When the certificates that a node depends on expire. */
final class CertificateMetrics {
  private CertificateMetrics() {}

  /** Registers nothing if {@code expiries}, which are keyed by their file's setting, is empty. */
  static void register(PrometheusRegistry registry, Map<String, Supplier<Instant>> expiries) {
    if (expiries.isEmpty()) {
      return;
    }
    Meters.registerGauge(
        registry,
        "candor_certificate_expiry_timestamp_seconds",
        "When the first of this node's certificates, or of their issuers, expires",
        () ->
            expiries.values().stream()
                .mapToLong(expiry -> expiry.get().getEpochSecond())
                .min()
                .orElseThrow());
    GaugeWithCallback.builder()
        .name("candor_certificate_file_expiry_timestamp_seconds")
        .help("When the first certificate that this node uses from a file expires")
        .labelNames("setting")
        .callback(
            callback ->
                expiries.forEach(
                    (setting, expiry) ->
                        callback.call((double) expiry.get().getEpochSecond(), setting)))
        .register(registry);
  }
}
