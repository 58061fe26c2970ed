package dev.candor.server.postgres;

import dev.candor.core.node.Address;
import dev.candor.core.origin.OriginMessage.HostsReport;
import dev.candor.server.config.PostgresConfig;
import dev.candor.server.postgres.sql.Database;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Puts the strictest hosts and ignored standbys of a shard's replicas in force, so that a reload
 * that misses the leader hides no promotion. A replica cannot tell whose settings are newer.
 *
 * <p>A silent replica does not count, or its failure would prevent a standby's removal.
 * Thread-safe.
 */
final class HostAgreement {
  private static final long REPORT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long REPORT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final int shard;
  private final Consumer<PostgresConfig> listener;
  private final Map<Address, HostsReport> reportsByPeer = new HashMap<>();
  private final Map<Address, Long> arrivalNanosByPeer = new HashMap<>();
  private PostgresConfig ownConfig;
  private HostsReport ownReport;
  private long nextReportNanos = Long.MIN_VALUE;

  /** {@code listener} receives the settings in force after each change, and must not block. */
  HostAgreement(PostgresConfig config, int shard, Consumer<PostgresConfig> listener) {
    this.shard = shard;
    this.listener = listener;
    ownConfig = config;
    ownReport = createReport(config, shard);
  }

  synchronized void replaceOwnConfig(PostgresConfig config) {
    ownConfig = config;
    ownReport = createReport(config, shard);
    nextReportNanos = Long.MIN_VALUE;
    applyStrictest();
  }

  /** {@code broadcast} sends a report to the shard's other replicas. */
  synchronized void sendReports(Consumer<HostsReport> broadcast, long nowNanos) {
    if (nowNanos >= nextReportNanos) {
      nextReportNanos = nowNanos + REPORT_INTERVAL_NANOS;
      broadcast.accept(ownReport);
      arrivalNanosByPeer
          .values()
          .removeIf(arrivalNanos -> nowNanos - arrivalNanos > REPORT_TIMEOUT_NANOS);
      if (reportsByPeer.keySet().retainAll(arrivalNanosByPeer.keySet())) {
        applyStrictest();
      }
    }
  }

  /** {@code sender} is a replica of this shard. */
  synchronized void recordReport(Address sender, HostsReport report, long nowNanos) {
    arrivalNanosByPeer.put(sender, nowNanos);
    if (!report.equals(reportsByPeer.put(sender, report))) {
      applyStrictest();
    }
  }

  /** Describes a replica whose settings override this one's, or returns null. */
  synchronized @Nullable String findProblem() {
    return reportsByPeer.entrySet().stream()
        .filter(entry -> !combineReports(ownReport, entry.getValue()).equals(ownReport))
        .map(
            entry ->
                "the replica %s has the PostgreSQL hosts %s and the ignored_standbys %s, which apply here too; give each replica the same settings, and send it SIGHUP"
                    .formatted(
                        entry.getKey(),
                        entry.getValue().hosts(),
                        entry.getValue().ignoredStandbys()))
        .findFirst()
        .orElse(null);
  }

  private void applyStrictest() {
    HostsReport strictest = ownReport;
    for (HostsReport report : reportsByPeer.values()) {
      strictest = combineReports(strictest, report);
    }
    List<String> urls = new ArrayList<>(ownConfig.shards());
    urls.set(shard, Database.replaceHosts(urls.get(shard), String.join(",", strictest.hosts())));
    listener.accept(
        new PostgresConfig(
            urls,
            ownConfig.tables(),
            ownConfig.name(),
            strictest.ignoredStandbys(),
            ownConfig.systemIdentifiers(),
            ownConfig.fenceInterval(),
            ownConfig.transactionBuffer()));
  }

  /**
   * Returns the union of the hosts, and the names that both ignore. A replica without a common host
   * has its own routes to the servers, such as local proxies, so its hosts mean nothing here.
   */
  private static HostsReport combineReports(HostsReport own, HostsReport other) {
    Set<String> hosts = new LinkedHashSet<>(own.hosts());
    if (!Collections.disjoint(hosts, other.hosts())) {
      hosts.addAll(other.hosts());
    }
    List<String> names = own.ignoredStandbys();
    if (!other.ignoredStandbys().contains("*")) {
      names =
          names.contains("*")
              ? other.ignoredStandbys()
              : names.stream().filter(other.ignoredStandbys()::contains).toList();
    }
    return new HostsReport(List.copyOf(hosts), names);
  }

  private static HostsReport createReport(PostgresConfig config, int shard) {
    return new HostsReport(new Database(config, shard).listHosts(), config.ignoredStandbys());
  }
}
