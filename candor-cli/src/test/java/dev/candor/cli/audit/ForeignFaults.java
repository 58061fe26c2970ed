package dev.candor.cli.audit;

import static org.awaitility.Awaitility.await;

import dev.candor.checker.Fault;
import dev.candor.cli.LocalCluster;
import dev.candor.cli.audit.Guarantees.Guarantee;
import dev.candor.cli.cluster.ClusterManifest;
import dev.candor.cli.cluster.PortReservation;
import dev.candor.cli.cluster.ProcessSpec;
import dev.candor.cli.cluster.Supervisor;
import dev.candor.server.config.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;

/** Fault scenarios that bring in a second cluster, which has other values for the audit's keys. */
final class ForeignFaults {
  private static final int KEY_COUNT = 50;

  /** A stopped second cluster, for machines that cannot start one under load; otherwise null. */
  private static final String PREPARED_DIRECTORY = System.getProperty("audit.foreign-dir");

  private ForeignFaults() {}

  /** Starts the leader on the directory of the other cluster's replica, and then on its own. */
  static void mountForeignDirectory(FaultContext context) throws Exception {
    ClusterManifest.Node origin = context.drawLeader();
    LocalCluster cluster = context.cluster();
    // The origin counts as down throughout, so any answer from the foreign store is a violation.
    context.killNodes(
        List.of(origin.name()),
        () -> {
          Path foreignDirectory = createForeignDirectory(context, origin.name());
          Path ownDirectory =
              Files.move(Path.of(origin.dataDir()), DiskFaults.createScratchPath(context));
          Files.move(foreignDirectory, Path.of(origin.dataDir()));
          int logLength = cluster.readLog(origin.name()).length();
          boolean isReady = DiskFaults.tryStart(context, origin, Duration.ofSeconds(4));
          String log = cluster.readLog(origin.name()).substring(logLength);
          context
              .guarantees()
              .addCase(
                  Guarantee.FOREIGN_DATA,
                  !isReady && reportsForeignCluster(log),
                  origin.name() + " on a foreign directory: ready " + isReady + ", log " + log);
          cluster.getControl().killNode(origin.name());
          DiskFaults.swapDirectories(context, origin, ownDirectory);
        });
    context.recordDegradation(origin.name(), () -> DiskFaults.awaitReady(context, origin));
  }

  /**
   * Runs an edge of the other cluster on a stopped seed's mesh address, while another edge joins.
   */
  static void replaceSeed(FaultContext context) throws Exception {
    LocalCluster cluster = context.cluster();
    ClusterManifest.Node seed = cluster.getEdges().getFirst();
    String joiningEdge = cluster.getEdges().get(1).name();
    context.killNodes(
        List.of(seed.name()),
        () -> {
          try (LocalCluster foreign = startForeignCluster(context);
              PortReservation ports = PortReservation.reserve(1)) {
            Path log = foreign.getDataDirectory().resolve("foreign-edge.log");
            List<String> arguments =
                List.of(
                    "edge",
                    "--name=foreign-edge",
                    "--region=" + seed.region(),
                    "--mesh-port=" + (seed.url().getPort() - Ports.HTTP_OFFSET),
                    "--http-port=" + (ports.getMeshPort(0) + Ports.HTTP_OFFSET),
                    "--admin-port=" + (ports.getMeshPort(0) + Ports.ADMIN_OFFSET),
                    "--config=" + foreign.getDataDirectory().resolve("topology.yaml"));
            int logLength = cluster.readLog(joiningEdge).length();
            try (var supervisor =
                new Supervisor(
                    List.of(
                        new ProcessSpec(
                            List.of("foreign-edge"), List.of("-Xmx256m"), arguments, log)))) {
              supervisor.startAll();
              context.killNodes(List.of(joiningEdge), context::holdFault);
              context.awaitConvergence();
              supervisor.killNode("foreign-edge");
            }
            String logs = Files.readString(log) + cluster.readLog(joiningEdge).substring(logLength);
            context
                .guarantees()
                .addCase(
                    Guarantee.FOREIGN_DATA,
                    reportsForeignCluster(logs),
                    "no log reports the foreign seed: " + logs);
          }
        });
  }

  private static boolean reportsForeignCluster(String log) {
    return Pattern.compile("(WARN|ERROR|candor:).*(cluster|history)").matcher(log).find();
  }

  /** The start takes the processors of the audited nodes, so it is recorded as a fault. */
  private static LocalCluster startForeignCluster(FaultContext context) throws IOException {
    long startNanos = context.clock().getNanos();
    LocalCluster foreign =
        startCluster(
            DiskFaults.createScratchPath(context),
            context.cluster().getShardCount(),
            context.listReplicas(0).size());
    context
        .schedule()
        .accept(
            Fault.of(
                Fault.Kind.DEGRADE,
                context.listNames(_ -> true),
                List.of(),
                startNanos,
                context.clock().getNanos()));
    return foreign;
  }

  static LocalCluster startCluster(Path directory, int shardCount, int replicaCount)
      throws IOException {
    LocalCluster foreign =
        LocalCluster.start(
            directory,
            "--regions=1",
            "--edges-per-region=1",
            "--shards=" + shardCount,
            "--replicas=" + replicaCount);
    for (int index = 0; index < KEY_COUNT; index++) {
      String key = AuditWorkload.formatKey(index);
      await().pollDelay(Duration.ZERO).until(() -> foreign.put(key, "foreign").statusCode() == 204);
    }
    return foreign;
  }

  private static Path createForeignDirectory(FaultContext context, String originName)
      throws IOException {
    if (PREPARED_DIRECTORY != null) {
      Path copy = DiskFaults.createScratchPath(context);
      DiskFaults.runCommand("cp", "-R", PREPARED_DIRECTORY + "/" + originName, copy.toString());
      return copy;
    }
    try (LocalCluster foreign = startForeignCluster(context)) {
      return Path.of(foreign.getNode(originName).dataDir());
    }
  }
}
