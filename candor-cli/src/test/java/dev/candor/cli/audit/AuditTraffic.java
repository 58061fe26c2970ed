package dev.candor.cli.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.checker.HistoryWriter;
import dev.candor.cli.LocalCluster;
import dev.candor.cli.postgres.AuditDatabases;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.SplittableRandom;

/** All clients of an audit, and the application and the databases behind its cluster. */
final class AuditTraffic implements AutoCloseable {
  private static final int RATE = Integer.getInteger("audit.rate", 400);

  /**
   * Where the application and the databases listen; port 0 selects a free one.
   *
   * @param databaseAddress null for an audit without PostgreSQL
   */
  record Backends(
      InetSocketAddress applicationAddress,
      InetSocketAddress databaseAddress,
      String databasePassword,
      int shardCount) {
    /** Returns the nodes' settings as YAML. */
    String formatConfig() {
      String routes =
          "routes: ["
              + SnapshotApplication.formatRoute(applicationAddress)
              + ", %s{path: /**, access: public}]\n";
      return databaseAddress == null
          ? routes.formatted("")
          : routes.formatted(AuditDatabases.ROUTE + ", ")
              + AuditDatabases.formatSettings(databaseAddress, databasePassword, shardCount);
    }
  }

  /** Injects faults while the clients run. */
  interface FaultSchedule {
    void runFaults(FaultContext context, SessionWorkload sessions) throws Exception;
  }

  private final SnapshotApplication application;
  private final AuditDatabases databases;
  private final Backends backends;

  AuditTraffic(Backends requested) throws IOException, SQLException {
    InetSocketAddress address = requested.databaseAddress;
    databases =
        address == null
            ? null
            : new AuditDatabases(address, requested.databasePassword, requested.shardCount);
    application = new SnapshotApplication(requested.applicationAddress);
    backends =
        new Backends(
            application.getAddress(),
            address == null
                ? null
                : new InetSocketAddress(address.getHostString(), databases.getPort()),
            requested.databasePassword,
            requested.shardCount);
  }

  String formatConfig() {
    return backends.formatConfig();
  }

  /** Records the clients' operations and the faults in {@code historyDirectory}. */
  void recordHistory(
      LocalCluster cluster,
      Path historyDirectory,
      Guarantees guarantees,
      boolean hasSessions,
      FaultSchedule faults)
      throws Exception {
    application.servePages(cluster);
    try (var load =
            new AuditLoad(
                cluster.getDataDirectory(),
                cluster.getManifest(),
                historyDirectory,
                RATE,
                FaultAudit.SEED,
                true);
        var history = new HistoryWriter(historyDirectory.resolve("faults.jsonl"))) {
      var context =
          new FaultContext(
              cluster,
              load.getClock(),
              history,
              new SplittableRandom(FaultAudit.SEED),
              guarantees,
              null);
      NetworkFaults.writeLargeValue(context);
      if (databases != null) {
        databases.startWorkload(cluster, history, load.getClock(), FaultAudit.SEED);
      }
      try (var sessions = new SessionWorkload(context, load)) {
        if (hasSessions) {
          sessions.startClients();
        }
        faults.runFaults(context, sessions);
      }
      load.sweepKeys();
      if (databases != null) {
        databases.sweepKeys();
      }
      assertThat(load.countServedPages()).as("pages served").isPositive();
      System.out.println(load.countServedPages() + " rendered pages served");
    } finally {
      if (hasSessions) {
        System.out.println(guarantees.formatTable());
      }
    }
  }

  @Override
  public void close() {
    application.close();
    if (databases != null) {
      databases.close();
    }
  }
}
