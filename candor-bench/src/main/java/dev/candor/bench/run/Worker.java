package dev.candor.bench.run;

import dev.candor.bench.clock.Interval;
import dev.candor.bench.clock.RunClock;
import dev.candor.bench.cluster.Assignment;
import dev.candor.bench.cluster.Cluster;
import dev.candor.bench.cluster.Connectivity;
import dev.candor.bench.cluster.Edge;
import dev.candor.bench.cluster.FailedReads;
import dev.candor.bench.history.FillLogs;
import dev.candor.bench.history.HistoryDirectory;
import dev.candor.bench.history.Verdict;
import dev.candor.bench.http.ClientLoop;
import dev.candor.bench.probe.Probe;
import dev.candor.bench.probe.ProbeWriter;
import dev.candor.bench.probe.Probing;
import dev.candor.bench.probe.WindowMeter;
import dev.candor.bench.report.Report;
import dev.candor.bench.scenario.Scenario;
import dev.candor.bench.summary.Acknowledgements;
import dev.candor.bench.summary.Summary;
import dev.candor.bench.worker.Barriers;
import dev.candor.bench.worker.Collector;
import dev.candor.bench.worker.CollectorClient;
import dev.candor.bench.worker.HistoryTransfer;
import dev.candor.bench.worker.Start;
import dev.candor.bench.workload.KeySpace;
import dev.candor.bench.workload.Preloader;
import dev.candor.bench.workload.RunPlan;
import dev.candor.bench.workload.Workload;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One load generator's run, from the preload to the report. Each worker checks its own edges'
 * answers, and worker 0 merges their summaries.
 */
public final class Worker {
  /** Lets every worker learn the start time and cache the first probes' keys. */
  private static final Duration START_DELAY = Duration.ofMillis(2500);

  /** The other workers, and this machine's address on the path to them. */
  private record Peers(Barriers barriers, InetAddress localAddress, long clockErrorNanos) {}

  private final Cluster cluster;
  private final Assignment assignment;
  private final Scenario scenario;
  private final RunOptions options;
  private final Consumer<String> progress;
  private final RunClock clock = RunClock.createSystemClock();
  private final Summary summary = new Summary();
  private final FailedReads failedReads = new FailedReads();
  private final Acknowledgements acknowledgements = new Acknowledgements();

  public Worker(
      Cluster cluster,
      Assignment assignment,
      Scenario scenario,
      RunOptions options,
      Consumer<String> progress) {
    scenario.validate(cluster, options.workload());
    if (assignment.workerCount() > 1 && options.collectorAddress() == null) {
      throw new IllegalArgumentException(
          "a run with " + assignment.workerCount() + " workers needs a collector address");
    }
    this.cluster = cluster;
    this.assignment = assignment;
    this.scenario = scenario;
    this.options = options;
    this.progress = progress;
  }

  /** Returns the report at worker 0, and nothing at the others. */
  public Optional<Report> run() throws IOException, InterruptedException {
    InetSocketAddress address = options.collectorAddress();
    if (address == null) {
      preloadShards();
      Start start = chooseStart();
      measureAndCheck(start, null);
      return Optional.of(createReport(start, 0));
    }
    if (assignment.workerIndex() == 0) {
      return Optional.of(runAsCollector(address));
    }
    try (CollectorClient collector =
        new CollectorClient(
            address,
            clock,
            assignment.workerIndex(),
            options.timing().workerTimeout(),
            acknowledgements)) {
      if (!assignment.shards().isEmpty()) {
        collector.reportPreloading();
      }
      preloadShards();
      Start start = collector.awaitStart();
      if (clock.getNanos() > start.timeNanos() + options.timing().warmUp().toNanos()) {
        throw new IOException("the measurement began before this worker was ready");
      }
      measureAndCheck(
          start, new Peers(collector, collector.getLocalAddress(), collector.getClockErrorNanos()));
      recordClockError(collector.getClockErrorNanos());
      collector.uploadSummary(summary);
      return Optional.empty();
    }
  }

  private Report runAsCollector(InetSocketAddress address)
      throws IOException, InterruptedException {
    try (Collector collector =
        new Collector(address, clock, assignment.workerCount(), summary, acknowledgements)) {
      preloadShards();
      progress.accept("waiting for " + (assignment.workerCount() - 1) + " workers");
      List<Integer> unready = collector.awaitReady(options.timing().workerTimeout());
      if (!collector.canStartWithout(unready)) {
        throw new IOException(
            "workers "
                + unready
                + " were not ready within "
                + options.timing().workerTimeout().toSeconds()
                + " s");
      }
      Start start = chooseStart();
      collector.publishStart(start);
      measureAndCheck(start, new Peers(collector, address.getAddress(), 0));
      List<Integer> missing = collector.awaitSummaries();
      if (!missing.isEmpty()) {
        progress.accept("no summary from workers " + missing);
      }
      return createReport(start, missing.size());
    }
  }

  private void preloadShards() throws IOException, InterruptedException {
    try (ClientLoop loop = new ClientLoop("bench-preload", clock, options.client().credentials())) {
      new Preloader(loop, cluster, new KeySpace(options.workload().keyCount()), progress)
          .preloadShards(assignment.shards());
    }
  }

  private Start chooseStart() {
    return new Start(
        options.timing().seed(),
        clock.getNanos() + START_DELAY.toNanos(),
        options.probing().claimedP99().toNanos());
  }

  /** Runs the load, and adds this worker's windows and checked promises to the summary. */
  private void measureAndCheck(Start start, @Nullable Peers peers)
      throws IOException, InterruptedException {
    RunPlan plan = createPlan(start);
    List<Probe> probes = planProbes(plan);
    Probing own = options.probing();
    Probing probing =
        new Probing(
            own.probeCount(),
            own.pollInterval(),
            own.polledPercent(),
            own.spotProbeCount(),
            Duration.ofNanos(start.claimedP99Nanos()));
    try (WindowMeter windows =
        new WindowMeter(
            plan, probing, probes, acknowledgements, clock, options.client().credentials())) {
      HistoryDirectory history =
          new HistoryDirectory(
              options.recording().historyDirectory(),
              assignment.workerIndex(),
              getSamplingPeriod(),
              peers == null ? 0 : peers.clockErrorNanos());
      ResourceMeter meter = new ResourceMeter(plan);
      try (history) {
        runLoad(plan, new ProbeWriter(plan, probes, acknowledgements), windows, meter, history);
      }
      List<Path> peerFiles = new ArrayList<>();
      boolean hasAllWrites =
          peers == null
              || summary.runStage(
                  "the exchange of histories",
                  () -> peerFiles.addAll(exchangeHistories(peers, history)));
      summary.runStage("the windows", () -> windows.recordResults(summary));
      meter.recordWorkerLoad(summary, failedReads.listGroups());
      if (hasAllWrites) {
        progress.accept("checking the history");
        summary.runStage(
            "the check of the history",
            () -> summary.addCheckReport(history.checkHistory(peerFiles, assignment.shards())));
      }
    }
  }

  private void runLoad(
      RunPlan plan,
      ProbeWriter probes,
      WindowMeter windows,
      ResourceMeter meter,
      HistoryDirectory history)
      throws IOException, InterruptedException {
    try (LoadRun run = new LoadRun(plan, options.client(), clock, history, progress)) {
      history.createRecorder().declareCluster(cluster);
      FillLogs fillLogs = new FillLogs(plan.getOrigins());
      progress.accept("warming up for " + options.timing().warmUp().toSeconds() + " s");
      run.execute(scenario, probes, windows, meter, summary);
      fillLogs.copyNewFills(history.createRecorder(), cluster.getEdgeRegions().size());
    }
  }

  /** Returns copies of the other workers' writes and faults, unless this worker has no nodes. */
  private List<Path> exchangeHistories(Peers peers, HistoryDirectory history)
      throws IOException, InterruptedException {
    Cluster.Fleet fleet = cluster.fleet();
    InetSocketAddress address =
        fleet == null
            ? new InetSocketAddress(peers.localAddress(), 0)
            : new InetSocketAddress(fleet.ownHost(), fleet.getHistoryPort());
    try (HistoryTransfer transfer = new HistoryTransfer(address, history)) {
      List<URI> urls = peers.barriers().awaitFinished(transfer.getOwnUrl());
      progress.accept("downloading the writes and faults of " + urls.size() + " workers");
      boolean hasNodes = !assignment.edges().isEmpty() || !assignment.shards().isEmpty();
      List<Path> files = transfer.downloadFiles(hasNodes ? urls : List.of());
      peers.barriers().awaitDownloaded();
      return files;
    }
  }

  private List<Probe> planProbes(RunPlan plan) {
    int probeCount = options.probing().probeCount();
    List<Interval> intervals = scenario.getProbeIntervals(plan.measured());
    Interval warmUp = new Interval(plan.load().startNanos(), plan.measured().startNanos());
    List<Probe> probes =
        new ArrayList<>(
            Probe.planWarmUpProbes(
                probeCount, intervals, warmUp, cluster.getShardCount(), plan.seed()));
    probes.addAll(Probe.planProbes(probeCount, intervals, cluster.getShardCount(), plan.seed()));
    return probes;
  }

  private RunPlan createPlan(Start start) {
    long measuredNanos = start.timeNanos() + options.timing().warmUp().toNanos();
    long endNanos = measuredNanos + scenario.getDuration().toNanos();
    List<Edge> edges =
        assignment.edges().stream()
            .map(node -> new Edge(node, new Connectivity(), failedReads))
            .toList();
    Interval measured = new Interval(measuredNanos, endNanos);
    return new RunPlan(
        cluster,
        assignment,
        edges,
        options.workload(),
        start.seed(),
        new Interval(start.timeNanos(), endNanos + scenario.getLoadExtension().toNanos()),
        measured,
        scenario.planFailovers(cluster, measured));
  }

  private int getSamplingPeriod() {
    Workload workload = options.workload();
    double operationCount =
        (workload.sumWriteRates() + workload.readsPerSecond())
            * options.timing().warmUp().plus(scenario.getDuration()).toSeconds();
    return (int) (operationCount / options.recording().maxOperationCount()) + 1;
  }

  /**
   * Records the bound for any path, and the bound if the configured delay is equal in both
   * directions.
   */
  private void recordClockError(long errorNanos) {
    summary.recordMaximum("clock_error_ms", errorNanos / 1e6);
    Cluster.Fleet fleet = cluster.fleet();
    if (fleet != null) {
      summary.recordMaximum(
          "clock_error_on_symmetric_links_ms",
          Math.abs(errorNanos / 1e6 - fleet.collectorRoundTripMs() / 2));
    }
  }

  private Report createReport(Start start, int missingWorkerCount) {
    Probing probing = options.probing();
    Report.Setup setup =
        new Report.Setup(
            scenario.getName(),
            start.seed(),
            cluster.edges().size(),
            cluster.getShardCount(),
            assignment.workerCount(),
            options.workload(),
            scenario.getDuration().toMillis() / 1e3,
            probing.probeCount(),
            probing.usesRecords()
                ? new Report.RecordChecks(
                    100.0 / probing.getPollingPeriod(), start.claimedP99Nanos() / 1e6)
                : null,
            getSamplingPeriod());
    return Report.create(
        setup, summary, Verdict.create(summary.getCheckReport()), missingWorkerCount);
  }
}
