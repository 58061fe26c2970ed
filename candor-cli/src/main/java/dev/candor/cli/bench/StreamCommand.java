package dev.candor.cli.bench;

import dev.candor.bench.clock.RunClock;
import dev.candor.bench.cluster.Node;
import dev.candor.bench.http.ClientLoop;
import dev.candor.bench.stream.StreamCost;
import dev.candor.bench.stream.SyntheticOrigins;
import dev.candor.cli.cluster.ClusterCredentials;
import dev.candor.cli.cluster.JvmBudget;
import dev.candor.cli.cluster.PortReservation;
import dev.candor.cli.cluster.ProcessSpec;
import dev.candor.cli.cluster.Supervisor;
import dev.candor.cli.support.ConfigOptions;
import dev.candor.cli.support.JsonFiles;
import dev.candor.core.node.Role;
import dev.candor.core.node.Topology;
import dev.candor.server.admin.ResourceStack;
import dev.candor.server.config.ByteSize;
import dev.candor.server.config.ConfigException;
import dev.candor.server.config.NodeConfig;
import dev.candor.server.config.Ports;
import dev.candor.server.security.CredentialFiles;
import dev.candor.server.security.Credentials;
import dev.candor.simulator.window.WindowOptions;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.agrona.IoUtil;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code candor bench stream}: real edge processes behind synthetic origins, with TLS. */
@Command(
    name = "stream",
    sortOptions = false,
    showDefaultValues = true,
    description =
        "Start one region, and measure the CPU and bytes that following the stream costs.")
final class StreamCommand implements Callable<Integer> {
  private static final String HOST = "127.0.0.1";

  @Option(names = "--edges", paramLabel = "N", description = "Edges in the region.")
  int edgeCount = 40;

  @Option(
      names = "--separate-edges",
      paramLabel = "N",
      description =
          "Edges with a process of their own and a full cache. The others share processes.")
  int separateEdgeCount = 4;

  @Option(
      names = "--edges-per-process",
      paramLabel = "N",
      description = "Edges in each shared process.")
  int edgesPerProcess = 48;

  @Option(
      names = "--objects",
      paramLabel = "N",
      description =
          "Objects cached by each separate edge; without one or with --storms, by every edge.")
  int objectCount = 1_000_000;

  @Option(names = "--shards", paramLabel = "N", description = "Shards.")
  int shardCount = 64;

  @Option(names = "--sites", paramLabel = "N", description = "Sites whose shards tick together.")
  int siteCount = 3;

  @Option(names = "--keys", paramLabel = "N", description = "Keys in all shards.")
  int keyCount = 80_000_000;

  @Option(names = "--writes", paramLabel = "N", description = "Uniform writes a second.")
  int writesPerSecond = 250_000;

  @Option(
      names = "--warm-up",
      paramLabel = "DURATION",
      defaultValue = "60s",
      description = "Time for the JIT compiler, after the caches are full.")
  Duration warmUp = Duration.ZERO;

  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      defaultValue = "30s",
      description = "Length of the measurement.")
  Duration duration = Duration.ZERO;

  @Option(
      names = "--storms",
      paramLabel = "N",
      description = "Storms of 3 million keys in 1 s, to measure in place of the steady stream.")
  int stormCount;

  @Mixin ConfigOptions config = new ConfigOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    ConfigException.requireRange(edgeCount, 1, 2_000, "--edges");
    ConfigException.requireRange(separateEdgeCount, 0, edgeCount, "--separate-edges");
    ConfigException.requireRange(edgesPerProcess, 1, 2_000, "--edges-per-process");
    ConfigException.requireRange(objectCount, 0, 20_000_000, "--objects");
    ConfigException.requireRange(shardCount, 1, Topology.MAX_SHARD_COUNT, "--shards");
    ConfigException.requireRange(siteCount, 1, Topology.MAX_SHARD_COUNT, "--sites");
    ConfigException.requireRange(keyCount, shardCount, 1_000_000_000, "--keys");
    ConfigException.requireRange(writesPerSecond, 1, 10_000_000, "--writes");
    ConfigException.requireRange(stormCount, 0, 1_000, "--storms");
    try (ResourceStack resources = new ResourceStack()) {
      Runtime.getRuntime().addShutdownHook(new Thread(resources::close));
      Path directory = Files.createTempDirectory("candor-stream");
      resources.push(() -> IoUtil.delete(directory.toFile(), true));
      PortReservation ports = resources.push(PortReservation.reserve(shardCount + edgeCount));
      ClusterCredentials credentials = new ClusterCredentials(directory);
      credentials.createFiles(List.of(HOST));
      SyntheticOrigins origins = startOrigins(directory, ports, credentials, resources);
      List<List<Node>> processes = planProcesses(ports);
      Supervisor supervisor =
          resources.push(
              new Supervisor(
                  processes.stream()
                      .map(edges -> createSpec(edges, directory, credentials))
                      .toList()));
      supervisor.startAll();
      supervisor.awaitReady(edgeCount, Duration.ofMinutes(5));
      ClientLoop loop =
          resources.push(
              new ClientLoop(
                  "bench-stream",
                  RunClock.createSystemClock(),
                  new dev.candor.bench.http.Credentials(
                      CredentialFiles.readFirstToken(credentials.getTokenFile()),
                      credentials.getCaFile())));
      StreamCost cost = new StreamCost(loop, processes);
      List<Node> allEdges = processes.stream().flatMap(List::stream).toList();
      for (Node edge : fillsEveryEdge() ? allEdges : allEdges.subList(0, separateEdgeCount)) {
        System.err.println("filling the cache of " + edge.name());
        cost.fillCache(edge, objectCount);
      }
      origins.setWriteRate(writesPerSecond);
      System.err.println("warming up for " + warmUp.toSeconds() + " s");
      var _ = cost.measureProcesses(warmUp);
      if (stormCount > 0) {
        System.out.print(
            cost.measureStorms(
                stormCount, addedRate -> origins.setWriteRate(writesPerSecond + addedRate)));
        return 0;
      }
      System.err.println("measuring for " + duration.toSeconds() + " s");
      System.out.print(cost.measureProcesses(duration));
    }
    return 0;
  }

  private boolean fillsEveryEdge() {
    return stormCount > 0 || separateEdgeCount == 0;
  }

  private SyntheticOrigins startOrigins(
      Path directory,
      PortReservation ports,
      ClusterCredentials credentials,
      ResourceStack resources)
      throws IOException {
    JsonFiles.write(
        getTopologyFile(directory),
        Map.of(
            "cluster_id",
            "bench-stream",
            "shards",
            IntStream.range(0, shardCount)
                .mapToObj(shard -> List.of(HOST + ":" + ports.getMeshPort(shard)))
                .toList(),
            "seeds",
            List.of(HOST + ":" + ports.getMeshPort(shardCount)),
            "routes",
            List.of(Map.of("path", "/**", "access", "public"))));
    NodeConfig nodeConfig =
        config.createLoader(Map.of()).addFile(getTopologyFile(directory)).load();
    WindowOptions load = new WindowOptions();
    load.shardCount = shardCount;
    load.keyCount = keyCount;
    load.writesPerSecond = writesPerSecond;
    load.tickMillis = (int) nodeConfig.origin().tickInterval().toMillis();
    Path caFile = credentials.getCaFile();
    Credentials originCredentials =
        resources.push(
            Credentials.load(
                caFile.resolveSibling("origin.crt"), caFile.resolveSibling("origin.key"), caFile));
    SyntheticOrigins origins = resources.push(new SyntheticOrigins());
    origins.startOrigins(nodeConfig, originCredentials, load, siteCount);
    return origins;
  }

  /** Returns the edges, grouped by process. */
  private List<List<Node>> planProcesses(PortReservation ports) {
    List<List<Node>> processes = new ArrayList<>();
    for (int index = 0; index < edgeCount; index++) {
      if (index <= separateEdgeCount || processes.getLast().size() == edgesPerProcess) {
        processes.add(new ArrayList<>());
      }
      int meshPort = ports.getMeshPort(shardCount + index);
      URI url = URI.create("https://" + HOST + ":" + (meshPort + Ports.HTTP_OFFSET));
      URI adminUrl = URI.create("https://" + HOST + ":" + (meshPort + Ports.ADMIN_OFFSET));
      processes.getLast().add(new Node("edge-" + index, 0, "edges", url, adminUrl, 0, null, null));
    }
    return processes;
  }

  private ProcessSpec createSpec(List<Node> edges, Path directory, ClusterCredentials credentials) {
    Node first = edges.getFirst();
    // A third of the heap is cache, at about 300 B an object.
    long cacheMegabytes = objectCount / 1_000L * (fillsEveryEdge() ? edges.size() : 1);
    long heapMegabytes = 256 + Math.max(cacheMegabytes, 48L * edges.size());
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "edge",
                "--count=" + edges.size(),
                "--name=" + first.name(),
                "--region=" + first.region(),
                "--mesh-port=" + (first.url().getPort() - Ports.HTTP_OFFSET),
                "--config=" + getTopologyFile(directory),
                "--override=" + credentials.getConfigFile(Role.EDGE)));
    arguments.addAll(config.toArguments());
    return new ProcessSpec(
        edges.stream().map(Node::name).toList(),
        JvmBudget.divideMachine(1)
            .createJavaOptions(
                new ByteSize(heapMegabytes << 20), (double) edges.size() / edgeCount),
        arguments,
        directory.resolve(first.name() + ".log"));
  }

  private static Path getTopologyFile(Path directory) {
    return directory.resolve("topology.json");
  }
}
