package dev.candor.cli.auditor;

import static dev.candor.server.metrics.Meters.formatLabel;
import static dev.candor.server.metrics.Meters.registerCounter;
import static dev.candor.server.metrics.Meters.registerGauge;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.candor.checker.Promise;
import dev.candor.core.node.Address;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/** The auditor's Prometheus metrics. */
final class AuditMetrics implements AutoCloseable {
  private final PrometheusRegistry registry = new PrometheusRegistry();
  private final Histogram windows =
      Histogram.builder()
          .name("candor_audit_stale_window_seconds")
          .help("From a write's acknowledgement until a read that shows it is sent to an edge")
          .classicOnly()
          .classicUpperBounds(0.01, 0.025, 0.05, 0.1, 0.175, 0.25, 0.5, 0.75, 1)
          .withoutExemplars()
          .register(registry);
  private final Counter cases =
      registerCounter(registry, "candor_audit_cases_total", "Cases checked", "promise");
  private final Counter violations =
      registerCounter(registry, "candor_audit_violations_total", "Cases that failed", "promise");
  private final Counter reads =
      registerCounter(registry, "candor_audit_reads_total", "Reads of canary keys", "outcome");
  private final Counter writes =
      registerCounter(registry, "candor_audit_writes_total", "Writes of canary keys", "outcome");
  private volatile long checkedMillis = System.currentTimeMillis();
  private volatile long violatedMillis;
  private @Nullable HttpServer server;

  AuditMetrics() {
    registerGauge(
        registry,
        "candor_audit_last_check_timestamp_seconds",
        "When a write was last checked at an edge, or else when the auditor started",
        () -> checkedMillis / 1e3);
    registerGauge(
        registry,
        "candor_audit_last_violation_timestamp_seconds",
        "When this run last found a violation, or 0",
        () -> violatedMillis / 1e3);
    for (Promise promise : RoundRecord.PROMISES) {
      violations.initLabelValues(formatLabel(promise));
    }
  }

  void startServer(Address address) throws IOException {
    try {
      server = HttpServer.create(new InetSocketAddress(address.host(), address.port()), 0);
    } catch (IOException e) {
      throw new IOException("cannot bind --metrics-address " + address + ": " + e.getMessage(), e);
    }
    server.setExecutor(Thread::startVirtualThread);
    server.createContext("/metrics", this::sendMetrics);
    server.start();
  }

  void addRound(RoundRecord round) {
    round.windowsMillis().forEach(millis -> windows.observe(millis / 1e3));
    round
        .verdict()
        .promises()
        .forEach(
            (promise, tally) -> {
              cases.labelValues(formatLabel(promise)).inc(tally.checkedCount());
              violations.labelValues(formatLabel(promise)).inc(tally.violationCount());
            });
    reads.labelValues("served").inc(round.counts().servedReads());
    reads.labelValues("refused").inc(round.counts().refusedReads());
    reads.labelValues("failed").inc(round.counts().failedReads());
    writes.labelValues("saved").inc(round.counts().savedWrites());
    writes.labelValues("failed").inc(round.counts().failedWrites());
    if (round.checkedEdgeCount() > 0) {
      checkedMillis = round.timeMillis();
    }
    if (!round.verdict().violations().isEmpty()) {
      violatedMillis = round.timeMillis();
    }
  }

  @Override
  public void close() {
    if (server != null) {
      server.stop(0);
    }
  }

  private void sendMetrics(HttpExchange exchange) throws IOException {
    try (exchange) {
      exchange.getResponseHeaders().set("Content-Type", PrometheusTextFormatWriter.CONTENT_TYPE);
      exchange.sendResponseHeaders(200, 0);
      PrometheusTextFormatWriter.create().write(exchange.getResponseBody(), registry.scrape());
    }
  }
}
