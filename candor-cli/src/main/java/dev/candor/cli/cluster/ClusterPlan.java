package dev.candor.cli.cluster;

import dev.candor.core.node.Address;
import dev.candor.core.node.Role;
import dev.candor.server.config.ByteSize;
import dev.candor.server.config.ClusterId;
import dev.candor.server.config.ConfigLoader;
import dev.candor.server.config.NodeConfig;
import dev.candor.server.config.Ports;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The nodes of a local cluster, and the processes that host them. It starts nothing. */
final class ClusterPlan {
  private static final int SEEDS_PER_REGION = 3;
  private static final long MAX_ORIGIN_HEAP_BYTES = 4L << 30;
  private static final long MAX_EDGE_HEAP_BYTES = 1L << 30;
  private static final long HEAP_BYTES_PER_FURTHER_EDGE = 128L << 20;
  private static final String DEFAULTS_FILE = "defaults.yaml";
  private static final String TOPOLOGY_FILE = "topology.yaml";

  /**
   * One node; {@code shard} and {@code replica} are null for an edge.
   *
   * @param processName names its process, log and data directory; its name, until it is replaced
   */
  record Node(
      String name,
      String processName,
      String region,
      int meshPort,
      @Nullable Integer shard,
      @Nullable Integer replica) {
    Address getAddress(int portOffset) {
      return new Address(PortReservation.HOST, meshPort + portOffset);
    }

    URI getUrl(int portOffset, boolean hasTls) {
      return URI.create((hasTls ? "https://" : "http://") + getAddress(portOffset));
    }

    Role getRole() {
      return shard != null ? Role.ORIGIN : Role.EDGE;
    }
  }

  private final ClusterOptions options;
  private final Path directory;
  private final JvmBudget budget;
  private final List<Node> nodes = new ArrayList<>();
  private final List<List<Node>> replicasByShard = new ArrayList<>();
  private final List<List<Node>> edgesByRegion = new ArrayList<>();

  private boolean hasClientTls;

  ClusterPlan(ClusterOptions options, PortReservation ports) {
    this.options = options;
    directory = options.getDataDirectory();
    budget = JvmBudget.divideMachine(options.getProcessCount());
    budget.requireEnoughMemory();
    for (int shard = 0; shard < options.shardCount; shard++) {
      replicasByShard.add(new ArrayList<>());
      for (int replica = 0; replica < options.replicaCount; replica++) {
        String name = "origin-" + shard + (options.replicaCount > 1 ? "-" + replica : "");
        nodes.add(
            new Node(
                name,
                name,
                "region-" + shard % options.originRegionCount,
                ports.getMeshPort(nodes.size()),
                shard,
                replica));
        replicasByShard.getLast().add(nodes.getLast());
      }
    }
    for (int region = 0; region < options.regionCount; region++) {
      edgesByRegion.add(new ArrayList<>());
      for (int edge = 0; edge < options.edgesPerRegion; edge++) {
        nodes.add(
            new Node(
                "edge-" + region + "-" + edge,
                "edge-" + region + "-" + edge,
                "region-" + region,
                ports.getMeshPort(nodes.size()),
                null,
                null));
        edgesByRegion.getLast().add(nodes.getLast());
      }
    }
  }

  List<Node> getNodes() {
    return nodes;
  }

  List<Node> listOrigins() {
    return replicasByShard.stream().flatMap(List::stream).toList();
  }

  /** Puts {@code successor} in the place of the origin with its name. */
  synchronized void replaceOrigin(Node successor) {
    UnaryOperator<Node> replace = node -> node.name().equals(successor.name()) ? successor : node;
    nodes.replaceAll(replace);
    replicasByShard.forEach(replicas -> replicas.replaceAll(replace));
  }

  /** Gives every node that starts from now on the current {@code shards}. */
  void completeSuccession(Node successor, ClusterId clusterId) throws IOException {
    replaceOrigin(successor);
    Files.writeString(getTopologyFile(), formatTopology(clusterId));
    Files.writeString(getSuccessorFile(successor), "{}\n");
  }

  private Path getSuccessorFile(Node successor) {
    return directory.resolve(successor.processName() + ".yaml");
  }

  /**
   * Returns the process of an origin that joins in the place of another, and writes its own {@code
   * shards}.
   */
  ProcessSpec prepareSuccessor(Node successor) throws IOException {
    String shards =
        replicasByShard.stream()
            .map(
                replicas ->
                    formatAddresses(
                        replicas.stream()
                            .map(node -> node.name().equals(successor.name()) ? successor : node)))
            .toList()
            .toString();
    Path file = Files.writeString(getSuccessorFile(successor), "shards: " + shards + "\n");
    ProcessSpec spec = createOriginSpec(successor);
    List<String> arguments =
        Stream.concat(spec.arguments().stream(), Stream.of("--join", "--override=" + file))
            .toList();
    return new ProcessSpec(spec.nodeNames(), spec.javaOptions(), arguments, spec.logFile());
  }

  Path getTopologyFile() {
    return directory.resolve(TOPOLOGY_FILE);
  }

  /**
   * Reports an error in the user's settings once, before any process starts. Returns their {@code
   * cluster_id}, unless they list {@code shards} and so describe another cluster.
   */
  @Nullable ClusterId checkUserSettings() throws IOException {
    ConfigLoader loader = options.config.createLoader(System.getenv());
    boolean describesOtherCluster = loader.isSet("shards");
    NodeConfig config = loader.set("shards", formatShards(), "--shards").load();
    hasClientTls = options.secure ? config.http().tls() : config.hasClientTls();
    return describesOtherCluster ? null : config.clusterId();
  }

  /** Writes the settings that precede the user's files, and those that override them. */
  void writeConfigFiles(ClusterId clusterId) throws IOException {
    Files.writeString(
        directory.resolve(DEFAULTS_FILE),
        "admin: {drain_delay: 500ms}\norigin: {block_cache: %s}\n%s\n"
            .formatted(
                budget.computeBlockCache(),
                options.secure
                    ? "routes: [{path: /**, access: public}]"
                    : "access: {allow_anonymous: true}"));
    Files.writeString(getTopologyFile(), formatTopology(clusterId));
  }

  String formatTopology(ClusterId clusterId) {
    String seeds =
        formatAddresses(
            edgesByRegion.stream().flatMap(edges -> edges.stream().limit(SEEDS_PER_REGION)));
    return "cluster_id: '%s'\nshards: %s\nseeds: %s\n".formatted(clusterId, formatShards(), seeds);
  }

  private String formatShards() {
    return replicasByShard.stream()
        .map(replicas -> formatAddresses(replicas.stream()))
        .toList()
        .toString();
  }

  List<ProcessSpec> createProcessSpecs() {

    List<ProcessSpec> specs = new ArrayList<>();
    listOrigins().forEach(origin -> specs.add(createOriginSpec(origin)));
    for (List<Node> edges : edgesByRegion) {
      for (int first = 0; first < edges.size(); first += options.edgesPerProcess) {
        List<Node> hosted =
            edges.subList(first, Math.min(edges.size(), first + options.edgesPerProcess));
        specs.add(
            createSpec(
                hosted,
                createJavaOptions(
                    options.edgeHeap,
                    MAX_EDGE_HEAP_BYTES + (hosted.size() - 1) * HEAP_BYTES_PER_FURTHER_EDGE,
                    hosted.size(),
                    budget.createLocalEdgeOptions(options.edgeHeap),
                    options.edgeJavaOptions),
                List.of("edge", "--count=" + hosted.size())));
      }
    }
    return specs;
  }

  private ProcessSpec createOriginSpec(Node origin) {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "origin",
                "--shard=" + origin.shard(),
                "--replica=" + origin.replica(),
                "--data-dir=" + directory.resolve(origin.processName())));
    if (options.fillLogs) {
      arguments.add("--fill-log=" + directory.resolve(origin.processName() + ".fills.jsonl"));
    }
    return createSpec(
        List.of(origin),
        createJavaOptions(
            options.originHeap,
            MAX_ORIGIN_HEAP_BYTES,
            1,
            JvmBudget.SMALL_INITIAL_HEAP,
            options.originJavaOptions),
        arguments);
  }

  synchronized ClusterManifest createManifest(ClusterId clusterId, Supervisor supervisor) {
    var byRole =
        nodes.stream()
            .map(node -> describeNode(node, supervisor.getProcess(node.processName())))
            .toList();
    int originCount = options.shardCount * options.replicaCount;
    ClusterCredentials credentials = new ClusterCredentials(directory);
    return new ClusterManifest(
        clusterId.text(),
        byRole.subList(0, originCount),
        byRole.subList(originCount, byRole.size()),
        options.roundTrip.toNanos() / 1e6,
        options.secure ? credentials.getCaFile().toString() : null,
        options.secure ? credentials.getTokenFile().toString() : null);
  }

  private ClusterManifest.Node describeNode(Node node, NodeProcess process) {

    return new ClusterManifest.Node(
        node.name(),
        node.shard(),
        node.replica(),
        node.region(),
        node.getUrl(Ports.HTTP_OFFSET, hasClientTls),
        node.getUrl(Ports.ADMIN_OFFSET, options.secure),
        node.getAddress(0).toString(),
        process.getPid(),
        process.getState(node.name()),
        node.shard() != null ? directory.resolve(node.processName()).toString() : null,
        process.getSpec().logFile().toString());
  }

  private List<String> createJavaOptions(
      @Nullable ByteSize heap,
      long maxDefaultBytes,
      int hostedNodeCount,
      List<String> initialHeapOptions,
      List<String> overrides) {
    List<String> defaults =
        budget.createJavaOptions(
            heap != null ? heap : budget.computeHeap(maxDefaultBytes),
            (double) hostedNodeCount / nodes.size());
    return Stream.of(defaults, initialHeapOptions, overrides).flatMap(List::stream).toList();
  }

  private ProcessSpec createSpec(
      List<Node> hosted, List<String> javaOptions, List<String> roleArguments) {
    Node first = hosted.getFirst();
    List<String> arguments = new ArrayList<>(roleArguments);
    arguments.addAll(
        List.of(
            "--name=" + first.name(),
            "--region=" + first.region(),
            "--host=" + PortReservation.HOST,
            "--admin-host=" + PortReservation.HOST,
            "--advertised-host=" + PortReservation.HOST,
            "--mesh-port=" + first.meshPort(),
            "--http-port=" + (first.meshPort() + Ports.HTTP_OFFSET),
            "--admin-port=" + (first.meshPort() + Ports.ADMIN_OFFSET),
            "--link-table=" + directory.resolve(LinkTable.FILE_NAME),
            "--config=" + directory.resolve(DEFAULTS_FILE)));
    arguments.addAll(options.config.toArguments());
    arguments.add("--override=" + getTopologyFile());
    if (options.secure) {
      arguments.add(
          "--override=" + new ClusterCredentials(directory).getConfigFile(first.getRole()));
    }
    return new ProcessSpec(
        hosted.stream().map(Node::processName).toList(),
        javaOptions,
        arguments,
        directory.resolve("logs").resolve(first.processName() + ".log"));
  }

  private static String formatAddresses(Stream<Node> nodes) {
    return nodes.map(node -> "\"" + node.getAddress(0) + "\"").toList().toString();
  }
}
