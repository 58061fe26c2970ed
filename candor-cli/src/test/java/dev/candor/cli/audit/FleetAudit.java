package dev.candor.cli.audit;

import static dev.candor.cli.audit.FaultScenario.EMPTY_DISK;
import static dev.candor.cli.audit.FaultScenario.FLIPPED_BIT;
import static dev.candor.cli.audit.FaultScenario.FOREIGN_DIRECTORY;
import static dev.candor.cli.audit.FaultScenario.FULL_DISK;
import static dev.candor.cli.audit.FaultScenario.KILL_EDGE;
import static dev.candor.cli.audit.FaultScenario.KILL_LEADER;
import static dev.candor.cli.audit.FaultScenario.LATE_WRITE_AT_LEADER;
import static dev.candor.cli.audit.FaultScenario.OLD_DISK;
import static dev.candor.cli.audit.FaultScenario.OVERLOAD;
import static dev.candor.cli.audit.FaultScenario.PAUSE_EDGE;
import static dev.candor.cli.audit.FaultScenario.PAUSE_EDGE_INTERMITTENTLY;
import static dev.candor.cli.audit.FaultScenario.PAUSE_EDGE_LONG;
import static dev.candor.cli.audit.FaultScenario.PAUSE_LEADER;
import static dev.candor.cli.audit.FaultScenario.PAUSE_LEADER_INTERMITTENTLY;
import static dev.candor.cli.audit.FaultScenario.STOP_EDGE;
import static dev.candor.cli.audit.FaultScenario.STOP_LEADER;
import static dev.candor.cli.audit.FaultScenario.TORN_LOGS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.candor.bench.clock.RunClock;
import dev.candor.bench.cluster.Cluster;
import dev.candor.checker.Event;
import dev.candor.checker.HistoryWriter;
import dev.candor.cli.LocalCluster;
import dev.candor.cli.audit.AuditTraffic.Backends;
import dev.candor.cli.cluster.ClusterManifest;
import dev.candor.cli.cluster.ClusterManifest.Node;
import dev.candor.server.security.CredentialFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * The fault audit on the machines of {@code candor fleet up}; docs/contributing/checking.md has the
 * steps.
 *
 * <p>No machine commands another. Each derives the same schedule from {@code audit.seed} and the
 * start time, and injects the faults of its own nodes. In each round, one replica of every shard
 * and as many edges fail at overlapping times; the rest of the round tests convergence.
 */
@Command(name = "audit")
final class FleetAudit {
  private static final Duration ROUND = Duration.ofSeconds(60);
  private static final Duration MAX_FAULT_DELAY = Duration.ofSeconds(8);
  private static final Duration LEADER_CHECK_ADVANCE = Duration.ofSeconds(3);
  private static final Duration CLOCK_ERROR = Duration.ofMillis(100);
  private static final Duration START_TIMEOUT = Duration.ofMinutes(10);

  /** The scenarios that need only their victim's machine. */
  private static final List<FaultScenario> ORIGIN_SCENARIOS =
      List.of(
          KILL_LEADER,
          STOP_LEADER,
          PAUSE_LEADER,
          PAUSE_LEADER_INTERMITTENTLY,
          OLD_DISK,
          EMPTY_DISK,
          FLIPPED_BIT,
          FOREIGN_DIRECTORY,
          LATE_WRITE_AT_LEADER,
          FULL_DISK,
          TORN_LOGS);

  /** These hit whichever replica leads. None loses data, so two replicas may both take one. */
  private static final Set<FaultScenario> LEADER_SCENARIOS =
      Set.of(
          KILL_LEADER,
          STOP_LEADER,
          PAUSE_LEADER,
          PAUSE_LEADER_INTERMITTENTLY,
          LATE_WRITE_AT_LEADER,
          FULL_DISK);

  private static final List<FaultScenario> EDGE_SCENARIOS =
      List.of(
          KILL_EDGE, STOP_EDGE, PAUSE_EDGE, PAUSE_EDGE_LONG, PAUSE_EDGE_INTERMITTENTLY, OVERLOAD);

  private record ScheduledFault(
      int round, long delayNanos, FaultScenario scenario, Node victim, long seed) {}

  /** The flags that describe the application and the databases on the collector. */
  static final class BackendOptions {
    @Option(names = "--collector", required = true)
    String host;

    @Option(names = "--port", description = "The application's; the databases take the next.")
    int port = 7390;

    @Option(names = "--shards", required = true)
    int shardCount;

    @Option(names = "--token-file", required = true, description = "Also the databases' password.")
    Path tokenFile;

    Backends createBackends() throws IOException {
      return new Backends(
          new InetSocketAddress(host, port),
          new InetSocketAddress(host, port + 1),
          CredentialFiles.readFirstToken(tokenFile),
          shardCount);
    }
  }

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new FleetAudit()).execute(arguments));
  }

  @Command(name = "config", description = "Print the settings for 'fleet up --config'.")
  void printConfig(@CommandLine.Mixin BackendOptions options) throws IOException {
    System.out.print(options.createBackends().formatConfig());
  }

  @Command(name = "foreign", description = "Create the data directories of a second cluster.")
  void createForeignCluster(
      @Option(names = "--data-dir", required = true) Path dataDirectory,
      @Option(names = "--shards", required = true) int shardCount)
      throws IOException {
    ForeignFaults.startCluster(dataDirectory, shardCount, 3).close();
  }

  @Command(name = "load", description = "Run the backends, and the clients once the fleet is up.")
  void runClients(
      @CommandLine.Mixin BackendOptions options,
      @Option(names = "--data-dir", required = true) Path dataDirectory,
      @Option(names = "--history-dir", required = true) Path historyDirectory,
      @Option(names = "--stop-file", required = true, description = "Its creation ends the load.")
          Path stopFile)
      throws Exception {
    Guarantees guarantees = new Guarantees();
    try (var traffic = new AuditTraffic(options.createBackends())) {
      await()
          .atMost(START_TIMEOUT)
          .until(() -> Files.exists(dataDirectory.resolve(ClusterManifest.FILE_NAME)));
      try (LocalCluster cluster = attachFleet(dataDirectory)) {
        for (Node node : cluster.getManifest().listNodes()) {
          await(node.name() + " is ready")
              .atMost(START_TIMEOUT)
              .ignoreExceptions()
              .until(() -> cluster.getAdmin(node, "/readyz").statusCode() == 200);
        }
        System.out.println("The load is starting");
        traffic.recordHistory(
            cluster,
            historyDirectory,
            guarantees,
            true,
            (_, _) -> await().forever().until(() -> Files.exists(stopFile)));
      }
    }
    assertThat(guarantees.getExamples()).isEmpty();
  }

  @Command(name = "faults", description = "Inject and record the faults of this machine's nodes.")
  void runFaults(
      @Option(names = "--data-dir", required = true) Path dataDirectory,
      @Option(names = "--history-dir", required = true) Path historyDirectory,
      @Option(names = "--start", required = true, description = "In seconds since the Unix epoch.")
          long startSeconds,
      @Option(names = "--rounds", required = true) int roundCount,
      @Option(names = "--skip", split = ",", defaultValue = "", paramLabel = "HOST:ROUND")
          Set<String> skippedRounds)
      throws Exception {
    Cluster.Fleet fleet = Cluster.read(dataDirectory).fleet();
    RunClock clock = RunClock.createSystemClock();
    try (LocalCluster cluster = attachFleet(dataDirectory);
        var threads = Executors.newCachedThreadPool()) {
      List<Callable<Void>> tasks = new ArrayList<>();
      for (ScheduledFault fault : createSchedule(cluster.getManifest(), roundCount)) {
        String host =
            fault.scenario == OVERLOAD ? fleet.hosts().getFirst() : fault.victim.url().getHost();
        long roundNanos = TimeUnit.SECONDS.toNanos(startSeconds) + fault.round * ROUND.toNanos();
        Predicate<Node> isDown =
            node -> skippedRounds.contains(node.url().getHost() + ":" + fault.round);
        boolean isSkipped =
            isDown.test(fault.victim)
                || (fault.scenario == OVERLOAD && cluster.getOrigins().stream().allMatch(isDown));
        // Each shard also loses another replica in this round.
        boolean hasMajorities = cluster.getOrigins().stream().noneMatch(isDown);
        if (host.equals(fleet.ownHost()) && roundNanos > clock.getNanos() && !isSkipped) {
          var context =
              new FaultContext(
                  cluster,
                  clock,
                  event -> writeEvent(historyDirectory, event),
                  new SplittableRandom(fault.seed),
                  new Guarantees(),
                  fault.victim);
          tasks.add(
              () -> {
                runFault(fault, context, roundNanos, hasMajorities);
                return null;
              });
        }
      }
      for (Future<Void> result : threads.invokeAll(tasks)) {
        result.get();
      }
    }
  }

  /** Prints its results at once, because a power loss may end this process. */
  private static void runFault(
      ScheduledFault fault, FaultContext context, long roundNanos, boolean hasMajorities)
      throws InterruptedException {
    context.clock().sleepUntil(roundNanos - LEADER_CHECK_ADVANCE.toNanos());
    String label = fault.scenario + " of " + fault.victim.name() + " in round " + fault.round;
    try {
      if (LEADER_SCENARIOS.contains(fault.scenario)
          && !FaultContext.isLeader(context.cluster(), fault.victim)) {
        return;
      }
      context.clock().sleepUntil(roundNanos + fault.delayNanos);
      synchronized (fault.victim) {
        System.out.println(Instant.EPOCH.plusNanos(context.clock().getNanos()) + " " + label);
        if (fault.scenario == OVERLOAD) {
          PartialFaults.overloadEdge(context, hasMajorities);
        } else {
          fault.scenario.run(context);
        }
        if (Set.of(OLD_DISK, FLIPPED_BIT).contains(fault.scenario)) {
          // A later power loss must not truncate the files that the audit wrote.
          DiskFaults.runCommand("sync", "--file-system", fault.victim.dataDir());
        }
      }
    } catch (Exception | AssertionError e) {
      System.out.println("failed scenario: " + label);
      e.printStackTrace(System.out);
    }
    if (!context.guarantees().getCheckedGuarantees().isEmpty()) {
      System.out.println(context.guarantees().formatTable());
    }
  }

  /** Each event gets a file, because a power loss would drop a writer's buffer. */
  private static void writeEvent(Path historyDirectory, Event event) {
    Path file = historyDirectory.resolve("fault-" + UUID.randomUUID() + ".jsonl");
    try (var history = new HistoryWriter(file, 0, CLOCK_ERROR.toNanos())) {
      history.accept(event);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Takes the scenarios in turn, so that a few rounds cover them all. */
  private static List<ScheduledFault> createSchedule(ClusterManifest manifest, int roundCount) {
    SplittableRandom random = new SplittableRandom(FaultAudit.SEED);
    int shardCount = manifest.origins().getLast().shard() + 1;
    List<ScheduledFault> faults = new ArrayList<>();
    List<Node> edges = new ArrayList<>(manifest.edges());
    for (int index = 0; index < roundCount * shardCount; index++) {
      int shard = index % shardCount;
      if (shard == 0) {
        Collections.shuffle(edges, random);
      }
      List<Node> replicas =
          manifest.origins().stream().filter(origin -> origin.shard() == shard).toList();
      int round = index / shardCount;
      FaultScenario scenario = ORIGIN_SCENARIOS.get(index % ORIGIN_SCENARIOS.size());
      List<Node> victims =
          LEADER_SCENARIOS.contains(scenario)
              ? replicas
              : List.of(replicas.get(random.nextInt(replicas.size())));
      for (Node victim : victims) {
        faults.add(
            new ScheduledFault(
                round,
                random.nextLong(MAX_FAULT_DELAY.toNanos()),
                scenario,
                victim,
                random.nextLong()));
      }
      if (shard < edges.size()) {
        faults.add(
            new ScheduledFault(
                round,
                random.nextLong(MAX_FAULT_DELAY.toNanos()),
                EDGE_SCENARIOS.get(index % EDGE_SCENARIOS.size()),
                edges.get(shard),
                random.nextLong()));
      }
    }
    return faults;
  }

  /** A fleet's {@code cluster.json} has no states and log files, which the scenarios need. */
  private static LocalCluster attachFleet(Path dataDirectory) throws IOException {
    ClusterManifest manifest = ClusterManifest.read(dataDirectory);
    Function<Node, Node> completeNode =
        node ->
            new Node(
                node.name(),
                node.dataDir() == null ? null : node.shard(),
                node.replica(),
                node.region(),
                node.url(),
                node.adminUrl(),
                node.meshAddress(),
                node.pid(),
                "running",
                node.dataDir(),
                dataDirectory.resolve("logs").resolve(node.name() + ".log").toString());
    return LocalCluster.attach(
        dataDirectory,
        new ClusterManifest(
            null,
            manifest.origins().stream().map(completeNode).toList(),
            manifest.edges().stream().map(completeNode).toList(),
            manifest.roundTripMs(),
            manifest.caFile(),
            manifest.tokenFile()));
  }
}
