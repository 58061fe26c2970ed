package dev.candor.cli.bench;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.candor.bench.cluster.Assignment;
import dev.candor.bench.cluster.Cluster;
import dev.candor.bench.probe.Probing;
import dev.candor.bench.report.Report;
import dev.candor.bench.report.TextReport;
import dev.candor.bench.run.RunOptions;
import dev.candor.bench.run.Worker;
import dev.candor.bench.scenario.FaultInjector;
import dev.candor.bench.scenario.Scenario;
import dev.candor.bench.worker.Collector;
import dev.candor.bench.workload.ArrivalProcess;
import dev.candor.bench.workload.RunPlan;
import dev.candor.bench.workload.Workload;
import dev.candor.cli.node.HeapSizer;
import dev.candor.core.node.Address;
import dev.candor.server.config.Ports;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The flags that every load scenario shares, and the code that runs a scenario with them. */
final class BenchOptions {

  @Mixin TargetOptions target = new TargetOptions();
  @Mixin LoadOptions load = new LoadOptions();

  @Option(
      names = "--reads",
      paramLabel = "N",
      description = "Reads a second over all workers (default: as many as writes).")
  @Nullable Double readsPerSecond;

  @Option(
      names = "--zipf",
      paramLabel = "EXPONENT",
      description = "Skew of the keys (default: 1.0).")
  double zipfExponent = 1;

  @Option(
      names = "--uniform-writes",
      description = "Write all keys equally often: the worst case for bandwidth and CPU.")
  boolean hasUniformWrites;

  @Option(
      names = "--orders",
      paramLabel = "N",
      description =
          "New keys a second, which take half of the reads and are then deleted (default: 0).")
  double ordersPerSecond;

  @Option(
      names = "--order-lifetime",
      paramLabel = "DURATION",
      description = "Time from an order's creation to its deletion (default: 40s).")
  Duration orderLifetime = Duration.ofSeconds(40);

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Seed of the workload (default: random).")
  long seed = new SplittableRandom().nextInt(Integer.MAX_VALUE);

  @Option(
      names = "--probes",
      paramLabel = "N",
      description = "Writes whose stale window is measured at every edge (default: 500).")
  int probeCount = 500;

  @Option(
      names = "--poll-interval",
      paramLabel = "DURATION",
      description = "Time between a probe's reads (default: 2ms; on a fleet 5ms).")
  @Nullable Duration pollInterval;

  @Option(
      names = "--polled-percent",
      paramLabel = "N",
      description =
          "Take the window from every edge's own records, and poll only this share of the edges to check them (default: 2 above 200 edges; otherwise no records).")
  @Nullable Double polledPercent;

  @Option(
      names = "--spot-probes",
      paramLabel = "N",
      description = "With records, the probes that are read once at every edge (default: 50).")
  int spotProbeCount = 50;

  @Option(
      names = "--claimed-p99",
      paramLabel = "DURATION",
      description =
          "With records, read --spot-probes at every edge this long after the scheduled write and the edge's delay (default: 175ms).")
  Duration claimedP99 = Duration.ofMillis(175);

  @Option(
      names = "--threads",
      paramLabel = "N",
      description =
          "Most threads for each of writes, reads, polls and storms (default: half the processors).")
  @Nullable Integer threadCount;

  @Option(
      names = "--connections",
      paramLabel = "N",
      description =
          "Connections to one edge, above which reads are pipelined (default: from the open-file limit, at most 512, or 4096 for the only edge of a fleet machine).")
  @Nullable Integer connectionsPerEdge;

  @Option(
      names = "--write-interval",
      paramLabel = "DURATION",
      description =
          "Time between sends of the writes that are due. A longer one saves wake-ups, and counts as write latency (default: 1ms).")
  Duration writeInterval = ArrivalProcess.DEFAULT_SEND_INTERVAL;

  @Option(
      names = "--read-interval",
      paramLabel = "DURATION",
      description = "The same for reads (default: 1ms; on a fleet 2ms).")
  @Nullable Duration readInterval;

  @Option(
      names = "--history",
      paramLabel = "DIR",
      description = "Keep the history in this empty directory, for 'candor check'.")
  @Nullable Path historyDirectory;

  @Option(
      names = "--history-size",
      paramLabel = "N",
      description = "Sample the keys so that about N operations are checked (default: 3000000).")
  long historySize = 3_000_000;

  @Option(names = "--worker-index", paramLabel = "N", description = "This worker's index, from 0.")
  int workerIndex;

  @Option(
      names = "--worker-count",
      paramLabel = "N",
      description = "Processes that share the load (default: 1).")
  int workerCount = 1;

  @Option(
      names = "--collector",
      paramLabel = "HOST:PORT",
      description = "Where worker 0 listens for the other workers.")
  @Nullable String collector;

  @Option(
      names = "--worker-timeout",
      paramLabel = "DURATION",
      description = "How long to wait for other workers to be ready (default: 10m).")
  Duration workerTimeout = Duration.ofMinutes(10);

  @Option(names = "--json", description = "Print the report as JSON.")
  boolean printsJson;

  /** A host of the fleet that will be cut off, so that its worker must not write. */
  @Nullable String lostHost;

  /** Runs {@code scenario}, prints its report, and returns 1 if a promise was violated. */
  int runAndPrint(Scenario scenario) throws IOException, InterruptedException {
    load.createOutputDirectory();
    Report report = runScenario(scenario).orElse(null);
    if (report == null) {
      return 0;
    }
    System.out.print(printsJson ? LoadOptions.formatJson(report) : TextReport.formatReport(report));
    load.saveReport(report);
    return report.verdict().violationCount() == 0 ? 0 : 1;
  }

  Optional<Report> runScenario(Scenario scenario) throws IOException, InterruptedException {
    // Growing the heap instead costs a sixth of the time of a read.
    HeapSizer.startSizing();
    Cluster cluster = target.readCluster();
    Cluster.Fleet fleet = cluster.fleet();
    Assignment assignment =
        fleet != null
            ? Assignment.selectByHost(cluster, fleet.hosts(), fleet.ownHost(), lostHost)
            : Assignment.selectByIndex(cluster, workerIndex, workerCount);
    Workload workload =
        new Workload(
            load.keyCount,
            load.writesPerSecond,
            Objects.requireNonNullElse(readsPerSecond, load.writesPerSecond),
            zipfExponent,
            hasUniformWrites,
            ordersPerSecond,
            orderLifetime.toMillis() / 1e3);
    Path directory = createHistoryDirectory();
    try {
      RunOptions options =
          new RunOptions(
              workload,
              new RunOptions.Timing(seed, load.warmUp, workerTimeout),
              chooseProbing(cluster),
              chooseClientOptions(cluster, assignment),
              new RunOptions.Recording(directory, historySize),
              getCollectorAddress(fleet));
      Consumer<String> progress =
          fleet == null
              ? System.err::println
              : line -> System.err.println(Instant.now() + " " + line);
      return new Worker(cluster, assignment, scenario, options, progress).run();
    } finally {
      if (historyDirectory == null) {
        IoUtil.delete(directory.toFile(), true);
      }
    }
  }

  private Probing chooseProbing(Cluster cluster) {
    boolean needsRecords = cluster.edges().size() > RunPlan.MAX_FULLY_POLLED_EDGES;
    return new Probing(
        probeCount,
        Objects.requireNonNullElse(
            pollInterval, Duration.ofMillis(cluster.fleet() == null ? 2 : 5)),
        polledPercent == null && needsRecords
            ? Double.valueOf(RunPlan.DEFAULT_POLLED_PERCENT)
            : polledPercent,
        spotProbeCount,
        claimedP99);
  }

  private RunOptions.Client chooseClientOptions(Cluster cluster, Assignment assignment)
      throws IOException {
    int edgeCount = assignment.edges().size();
    int defaultThreadCount = Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 2);
    long fileLimit =
        ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
            .getMaxFileDescriptorCount();
    // A hit that is pipelined behind a miss would be measured with the latency of that miss.
    int maxConnectionCount = cluster.fleet() != null && edgeCount == 1 ? 4096 : 512;
    int defaultConnectionCount =
        Math.clamp(fileLimit / 2 / Math.max(1, edgeCount), 1, maxConnectionCount);
    return new RunOptions.Client(
        Objects.requireNonNullElse(threadCount, defaultThreadCount),
        Objects.requireNonNullElse(connectionsPerEdge, defaultConnectionCount),
        writeInterval,
        Objects.requireNonNullElse(
            readInterval, Duration.ofMillis(cluster.fleet() == null ? 1 : 2)),
        target.readCredentials(cluster));
  }

  FaultInjector createInjector() throws IOException {
    return target.createInjector(workerIndex == 0);
  }

  @Nullable InetSocketAddress getCollectorAddress(Cluster.@Nullable Fleet fleet) {
    String text =
        collector == null && fleet != null
            ? fleet.hosts().getFirst() + ":" + fleet.collectorPort()
            : collector;
    if (text == null) {
      return null;
    }
    Address address = Ports.parseAddress(text, Collector.DEFAULT_PORT);
    return new InetSocketAddress(address.host(), address.port());
  }

  private Path createHistoryDirectory() throws IOException {
    if (historyDirectory == null) {
      return Files.createTempDirectory("candor-history");
    }
    try (Stream<Path> entries = Files.list(Files.createDirectories(historyDirectory))) {
      if (entries.findAny().isPresent()) {
        throw new IllegalArgumentException("--history " + historyDirectory + " is not empty");
      }
    }
    return historyDirectory;
  }
}
