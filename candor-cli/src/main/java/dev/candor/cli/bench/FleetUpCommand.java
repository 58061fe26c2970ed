package dev.candor.cli.bench;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.candor.bench.cluster.Cluster;
import dev.candor.bench.cluster.FleetStart;
import dev.candor.bench.cluster.Node;
import dev.candor.bench.fleet.FleetFiles;
import dev.candor.bench.fleet.FleetPlan;
import dev.candor.bench.fleet.FleetPlan.NodeProcess;
import dev.candor.bench.fleet.Host;
import dev.candor.bench.worker.Collector;
import dev.candor.cli.cluster.ClusterCredentials;
import dev.candor.cli.cluster.ClusterManifest;
import dev.candor.cli.cluster.ControlServer;
import dev.candor.cli.cluster.JvmBudget;
import dev.candor.cli.cluster.ProcessSpec;
import dev.candor.cli.cluster.Supervisor;
import dev.candor.cli.support.ConfigOptions;
import dev.candor.cli.support.Foreground;
import dev.candor.cli.support.JsonFiles;
import dev.candor.core.node.Role;
import dev.candor.core.node.Topology;
import dev.candor.server.admin.ResourceStack;
import dev.candor.server.config.ClusterId;
import dev.candor.server.config.ConfigException;
import dev.candor.server.config.ConfigLoader;
import dev.candor.server.security.CertificateAuthority;
import dev.candor.server.store.StoreBootstrap;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * {@code candor fleet up}: the same command on every machine, each of which starts only its own
 * nodes.
 */
@Command(
    name = "up",
    sortOptions = false,
    description =
        "Run this machine's nodes in the foreground, with TLS, and write cluster.json once they are ready.")
final class FleetUpCommand implements Callable<Integer> {
  private static final int MAX_EDGES_PER_HOST = 2000;

  @Option(
      names = "--hosts",
      required = true,
      paramLabel = "FILE",
      description = "Lines of 'HOST SITE origin|edge|collector [EDGES]'.")
  Path hostsFile = Path.of("");

  @Option(
      names = "--host",
      required = true,
      paramLabel = "HOST",
      description = "This machine's name in that file.")
  String ownHost = "";

  @Option(
      names = "--data-dir",
      required = true,
      paramLabel = "DIR",
      description = "This machine's data, logs and cluster.json.")
  Path dataDirectory = Path.of("");

  @Option(
      names = "--credentials",
      required = true,
      paramLabel = "DIR",
      description = "A copy of the directory that 'fleet init' created.")
  Path credentialsDirectory = Path.of("");

  @Option(
      names = "--round-trips",
      paramLabel = "FILE",
      description = "Lines of 'SITE SITE MILLISECONDS', from which the excess is computed.")
  @Nullable Path roundTripsFile;

  @Option(
      names = "--regions",
      paramLabel = "N",
      description =
          "Regions, spread over the sites (default and minimum: one for each site with edges).")
  int regionCount = 1;

  @Option(names = "--shards", paramLabel = "N", description = "Origin shards (default: 4).")
  int shardCount = 4;

  @Option(
      names = "--replicas",
      paramLabel = "N",
      description = "Replicas of each shard, in one site (default: 1).")
  int replicaCount = 1;

  @Option(
      names = "--edges-per-host",
      paramLabel = "N",
      description = "Edges on each edge host (default: 1).")
  int edgesPerHost = 1;

  @Option(
      names = "--edges-per-process",
      paramLabel = "N",
      description = "The most edges in one JVM (default: all of the host's).")
  int maxEdgesPerProcess = MAX_EDGES_PER_HOST;

  @Option(
      names = "--start-rate",
      paramLabel = "N",
      description = "The most edges that each host starts in a second (default: 10).")
  double edgesPerSecond = 10;

  @Option(
      names = "--listen",
      paramLabel = "ADDRESS",
      description = "The interface to listen on (default: --host).")
  @Nullable String listenHost;

  @Option(
      names = "--first-port",
      paramLabel = "PORT",
      description =
          "The highest of the workers' three ports; each node takes 4 of the ports above it (default: 7399).")
  int firstPort = Collector.DEFAULT_PORT;

  @Option(
      names = "--ready-timeout",
      paramLabel = "DURATION",
      description = "How long to wait for the rest of the fleet (default: 5m).")
  Duration readyTimeout = Duration.ofMinutes(5);

  @Option(
      names = "--fill-logs",
      description = "Make origins log their fills, which 'candor bench' then checks.")
  boolean hasFillLogs;

  @Option(
      names = "--fill-log-sampling",
      paramLabel = "N",
      description = "Log the fills of one key in N (default: 1).")
  int fillLogSampling = 1;

  @Option(
      names = "--cleartext-reads",
      description =
          "Turn TLS off on the edges' client ports, as behind a proxy that terminates it.")
  boolean hasCleartextReads;

  @Option(
      names = "--java-options",
      split = "\\s+",
      splitSynopsisLabel = " ",
      paramLabel = "OPTION",
      description = "JVM options for this machine's nodes.")
  List<String> javaOptions = new ArrayList<>();

  @Mixin ConfigOptions config = new ConfigOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    dataDirectory = Files.createDirectories(dataDirectory.toAbsolutePath());
    List<Host> hosts = FleetFiles.parseHosts(Files.readString(hostsFile));
    FleetPlan plan = createPlan(hosts);
    EdgeStarter starter = new EdgeStarter(edgesPerSecond, readyTimeout);
    ClusterCredentials credentials = issueCertificates();
    var roundTrips =
        FleetFiles.parseRoundTrips(roundTripsFile == null ? "" : Files.readString(roundTripsFile));
    Path manifestFile = dataDirectory.resolve(ClusterManifest.FILE_NAME);
    Files.deleteIfExists(manifestFile);
    List<NodeProcess> processes = plan.getProcesses(ownHost);
    String region = processes.isEmpty() ? "" : processes.getFirst().region();
    boolean isFirstStart = Files.notExists(getTopologyFile());
    JsonFiles.write(
        getTopologyFile(),
        Map.of(
            "cluster_id",
            deriveClusterId(credentials).text(),
            "shards",
            plan.getShardAddresses(),
            "seeds",
            plan.getSeedAddresses(region),
            "routes",
            List.of(Map.of("path", "/**", "access", "public"))));

    for (NodeProcess process : processes) {
      if (isFirstStart && process.host().role() == Host.Role.ORIGIN) {
        initializeStore(process);
      }
    }

    ResourceStack resources = new ResourceStack();
    Foreground foreground = new Foreground(resources::close);
    Supervisor supervisor =
        resources.push(
            new Supervisor(
                processes.stream()
                    .map(process -> createSpec(process, processes.size(), credentials))
                    .toList()));
    List<FleetPlan.EdgeAddress> edges = plan.getStartOrder(ownHost);
    FleetStart start = null;
    if (edges.isEmpty()) {
      supervisor.startAll();
    } else {
      supervisor.startAllDeferred(readyTimeout);
      start = starter.startEdges(supervisor, edges, plan.getLocalSeeds(region));
    }
    supervisor.awaitReady(plan.countRequiredEdges(region), readyTimeout);
    resources.push(ControlServer.start(dataDirectory, supervisor));
    resources.<AutoCloseable>push(() -> Files.deleteIfExists(manifestFile));
    JsonFiles.write(manifestFile, describeCluster(hosts, plan, roundTrips, start));
    System.out.println(
        ownHost
            + " is ready; its process IDs: "
            + processes.stream()
                .map(process -> supervisor.getProcess(process.nodeNames().getFirst()).getPid())
                .toList());
    foreground.awaitSignal();
    return 0;
  }

  /** The certificate authority is random for each fleet, and every machine has it. */
  private static ClusterId deriveClusterId(ClusterCredentials credentials) throws IOException {
    return ClusterId.fromLong(
        Hashing.komihash5_0().hashBytesToLong(Files.readAllBytes(credentials.getCaFile())));
  }

  private void initializeStore(NodeProcess origin) throws IOException {
    String source = "the fleet";
    Path directory = dataDirectory.resolve(origin.nodeNames().getFirst());
    StoreBootstrap.initialize(
        config
            .addSettings(new ConfigLoader().addFile(getTopologyFile()), System.getenv())
            .set("role", "origin", source)
            .set("origin.shard", String.valueOf(origin.shard()), source)
            .set("origin.replica", String.valueOf(origin.replica()), source)
            .set("origin.data_dir", directory.toString(), source)
            .load());
  }

  private FleetPlan createPlan(List<Host> hosts) {
    ConfigException.require(
        hosts.stream().anyMatch(host -> host.name().equals(ownHost)),
        "--host",
        ownHost + " is not in " + hostsFile);
    ConfigException.requireRange(shardCount, 1, Topology.MAX_SHARD_COUNT, "--shards");
    ConfigException.requireRange(replicaCount, 1, 5, "--replicas");
    ConfigException.requireRange(edgesPerHost, 1, MAX_EDGES_PER_HOST, "--edges-per-host");
    ConfigException.requireRange(maxEdgesPerProcess, 1, MAX_EDGES_PER_HOST, "--edges-per-process");
    ConfigException.requireRange(fillLogSampling, 1, Integer.MAX_VALUE, "--fill-log-sampling");
    ConfigException.require(
        edgesPerSecond >= 0.01, "--start-rate", "must be at least 0.01, but is " + edgesPerSecond);
    return new FleetPlan(
        hosts,
        new FleetPlan.Size(regionCount, shardCount, replicaCount, edgesPerHost, maxEdgesPerProcess),
        firstPort + 1);
  }

  private ClusterCredentials issueCertificates() throws IOException {
    ClusterCredentials credentials = new ClusterCredentials(dataDirectory);
    Path caFile = credentials.getCaFile();
    Files.createDirectories(Objects.requireNonNull(caFile.getParent()));
    for (Path file :
        List.of(
            caFile,
            caFile.resolveSibling(CertificateAuthority.KEY_FILE_NAME),
            credentials.getTokenFile())) {
      Files.copy(
          credentialsDirectory.resolve(file.getFileName()),
          file,
          StandardCopyOption.REPLACE_EXISTING);
    }
    credentials.createFiles(List.of(ownHost));
    return credentials;
  }

  private Cluster describeCluster(
      List<Host> hosts,
      FleetPlan plan,
      Map<List<String>, Double> roundTrips,
      @Nullable FleetStart start) {
    ClusterCredentials credentials = new ClusterCredentials(dataDirectory);
    String ownSite =
        hosts.stream().filter(host -> host.name().equals(ownHost)).findAny().orElseThrow().site();
    Cluster.Fleet fleet =
        new Cluster.Fleet(
            hosts.stream().map(Host::name).toList(),
            ownHost,
            firstPort,
            roundTrips.getOrDefault(List.of(ownSite, hosts.getFirst().site()), 0.0),
            start);
    return new Cluster(
        plan.describeOrigins(dataDirectory),
        plan.describeEdges(hasCleartextReads ? "http" : "https"),
        0,
        plan.describeRoundTrips(roundTrips),
        credentials.getCaFile().toString(),
        credentials.getTokenFile().toString(),
        fleet);
  }

  private ProcessSpec createSpec(
      NodeProcess process, int processCount, ClusterCredentials credentials) {
    String name = process.nodeNames().getFirst();
    boolean isOrigin = process.host().role() == Host.Role.ORIGIN;
    List<String> arguments =
        new ArrayList<>(
            isOrigin
                ? List.of(
                    "origin",
                    "--shard=" + process.shard(),
                    "--replica=" + process.replica(),
                    "--data-dir=" + dataDirectory.resolve(name))
                : List.of("edge", "--deferred-start", "--count=" + process.nodeNames().size()));
    if (!isOrigin && hasCleartextReads) {
      arguments.add("--set=http.tls=false");
    }
    if (isOrigin && hasFillLogs) {
      arguments.add("--fill-log=" + dataDirectory.resolve(name + Node.FILL_LOG_SUFFIX));
      arguments.add("--set=origin.fill_log_sampling=" + fillLogSampling);
    }
    arguments.addAll(
        List.of(
            "--name=" + name,
            "--region=" + process.region(),
            "--host=" + Objects.requireNonNullElse(listenHost, ownHost),
            "--advertised-host=" + ownHost,
            "--mesh-port=" + process.firstPort(),
            "--config=" + getTopologyFile(),
            "--override=" + credentials.getConfigFile(isOrigin ? Role.ORIGIN : Role.EDGE)));
    arguments.addAll(config.toArguments());
    JvmBudget budget = JvmBudget.divideMachine(processCount);
    List<String> options = new ArrayList<>(budget.createJavaOptions(null, 1.0 / processCount));
    options.addAll(budget.createInitialHeapOptions(process.nodeNames().size()));
    options.addAll(javaOptions);
    return new ProcessSpec(
        process.nodeNames(),
        options,
        arguments,
        dataDirectory.resolve("logs").resolve(name + ".log"));
  }

  private Path getTopologyFile() {
    return dataDirectory.resolve("topology.json");
  }
}
