package dev.candor.cli.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.checker.Fault;
import dev.candor.checker.HistoryWriter;
import dev.candor.checker.Promise;
import dev.candor.cli.Candor;
import dev.candor.cli.cluster.ClusterManifest;
import dev.candor.cli.cluster.PortReservation;
import dev.candor.cli.cluster.ProcessSpec;
import dev.candor.cli.cluster.Supervisor;
import dev.candor.cli.support.JsonFiles;
import dev.candor.server.config.Ports;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The part of the long audit in which each origin returns under its host name with another IP
 * address. The nodes resolve names from a private hosts file. In the history, each address of an
 * origin is a node of its own.
 */
@EnabledIfSystemProperty(named = "audit.rounds", matches = "\\d+")
class AddressChangeAuditIT {
  private static final List<String> ADDRESSES = List.of("127.0.0.1", "127.0.0.2");
  private static final int EDGE_COUNT = 2;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void keepsPromisesWhileOriginsChangeAddresses(int replicaCount) throws Exception {
    writeHostsFile(replicaCount, 0);
    Path history = directory.resolve("history");
    try (var ports = PortReservation.reserve(replicaCount + EDGE_COUNT);
        var supervisor = new Supervisor(createProcesses(replicaCount, ports))) {
      supervisor.startAll();
      supervisor.awaitReady(EDGE_COUNT, Duration.ofMinutes(2));
      try (var load = new AuditLoad(directory, history, 400, FaultAudit.SEED);
          var schedule = new HistoryWriter(history.resolve("faults.jsonl"))) {
        for (int replica = 0; replica < replicaCount; replica++) {
          Thread.sleep(1_000);
          String name = "origin-" + replica;
          long startNanos = load.getClock().getNanos();
          supervisor.killNode(name);
          writeHostsFile(replicaCount, replica + 1);
          supervisor.startNode(name);
          List<String> targets = ADDRESSES.stream().map(address -> name + "@" + address).toList();
          schedule.accept(
              Fault.of(
                  Fault.Kind.DEGRADE, targets, List.of(), startNanos, load.getClock().getNanos()));
          Thread.sleep(Duration.ofNanos(Promise.CONVERGENCE_NANOS).plusSeconds(1));
        }
        load.sweepKeys();
      }
    }
    FaultAudit.checkHistory(directory, Set.of(Promise.CONVERGENCE, Promise.DURABILITY));
  }

  /** Gives the first {@code movedCount} replicas the second address. */
  private void writeHostsFile(int replicaCount, int movedCount) throws IOException {
    List<String> lines =
        IntStream.range(0, replicaCount)
            .mapToObj(
                replica -> ADDRESSES.get(replica < movedCount ? 1 : 0) + " " + formatHost(replica))
            .toList();
    Files.move(
        Files.write(directory.resolve("hosts.new"), lines),
        directory.resolve("hosts"),
        StandardCopyOption.ATOMIC_MOVE);
  }

  /** Also writes the settings and the manifest. */
  private List<ProcessSpec> createProcesses(int replicaCount, PortReservation ports) {
    Path config = directory.resolve("topology.json");
    List<String> replicas =
        IntStream.range(0, replicaCount)
            .mapToObj(replica -> formatHost(replica) + ":" + ports.getMeshPort(replica))
            .toList();
    JsonFiles.write(
        config,
        Map.of(
            "cluster_id",
            "audit",
            "access",
            Map.of("allow_anonymous", true),
            "shards",
            List.of(replicas),
            "seeds",
            List.of("127.0.0.1:" + ports.getMeshPort(replicaCount))));
    assertThat(
            Candor.run("store", "init", directory.resolve("origin-0"), "--config=" + config)
                .exitCode())
        .isZero();
    List<String> javaOptions =
        List.of("-Xmx512m", "-Djdk.net.hosts.file=" + directory.resolve("hosts"));
    List<ProcessSpec> processes = new ArrayList<>();
    var manifest = new ClusterManifest(null, new ArrayList<>(), new ArrayList<>(), 0, null, null);
    for (int index = 0; index < replicaCount + EDGE_COUNT; index++) {
      boolean isOrigin = index < replicaCount;
      String role = isOrigin ? "origin" : "edge";
      String name = role + "-" + index;
      int port = ports.getMeshPort(index);
      List<String> arguments =
          new ArrayList<>(
              List.of(role, "--name=" + name, "--mesh-port=" + port, "--config=" + config));
      if (isOrigin) {
        arguments.addAll(
            List.of(
                "--replica=" + index,
                "--host=" + formatHost(index),
                "--data-dir=" + directory.resolve(name)));
        ADDRESSES.forEach(
            address ->
                manifest.origins().add(describeNode(name + "@" + address, 0, address, port)));
      } else {
        manifest.edges().add(describeNode(name, null, ADDRESSES.getFirst(), port));
      }
      processes.add(
          new ProcessSpec(List.of(name), javaOptions, arguments, directory.resolve(name + ".log")));
    }
    JsonFiles.write(directory.resolve(ClusterManifest.FILE_NAME), manifest);
    return processes;
  }

  private static ClusterManifest.Node describeNode(
      String name, Integer shard, String address, int meshPort) {
    String prefix = "http://" + address + ":";
    return new ClusterManifest.Node(
        name,
        shard,
        null,
        "default",
        URI.create(prefix + (meshPort + Ports.HTTP_OFFSET)),
        URI.create(prefix + (meshPort + Ports.ADMIN_OFFSET)),
        address + ":" + meshPort,
        0,
        "running",
        null,
        "");
  }

  private static String formatHost(int replica) {
    return "origin-" + replica + ".test";
  }
}
