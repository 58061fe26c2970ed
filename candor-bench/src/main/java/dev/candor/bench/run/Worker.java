package dev.candor.bench.run;

import dev.candor.bench.clock.Interval;
import dev.candor.bench.clock.RunClock;
import dev.candor.bench.cluster.Assignment;
import dev.candor.bench.cluster.Cluster;
import dev.candor.bench.cluster.Connectivity;
import dev.candor.bench.cluster.Edge;
import dev.candor.bench.history.FillLogs;
import dev.candor.bench.history.HistoryDirectory;
import dev.candor.bench.history.Verdict;
import dev.candor.bench.http.ClientLoop;
import dev.candor.bench.probe.Probe;
import dev.candor.bench.probe.ProbeDriver;
import dev.candor.bench.report.Report;
import dev.candor.bench.scenario.Scenario;
import dev.candor.bench.summary.Summary;
import dev.candor.bench.worker.Collector;
import dev.candor.bench.worker.CollectorClient;
import dev.candor.bench.worker.Start;
import dev.candor.bench.workload.KeySpace;
import dev.candor.bench.workload.Preloader;
import dev.candor.bench.workload.RunPlan;
import dev.candor.bench.workload.Workload;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * One load generator's run, from the preload to the report. Worker 0 collects and checks the
 * results of all workers.
 */
public final class Worker {
  /** Lets every worker learn the start time and cache the first probes' keys. */
  private static final Duration START_DELAY = Duration.ofMillis(2500);

  private static final Duration SUMMARY_TIMEOUT = Duration.ofSeconds(90);

  private final Cluster cluster;
  private final Assignment assignment;
  private final Scenario scenario;
  private final RunOptions options;
  private final Consumer<String> progress;
  private final RunClock clock = RunClock.createSystemClock();
  private final Summary summary = new Summary();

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
      return Optional.of(createReport(start, runLoad(start, 0), 0));
    }
    if (assignment.workerIndex() == 0) {
      return Optional.of(runAsCollector(address));
    }
    try (CollectorClient collector =
        new CollectorClient(
            address, clock, assignment.workerIndex(), options.timing().workerTimeout())) {
      if (!assignment.shards().isEmpty()) {
        collector.reportPreloading();
      }
      preloadShards();
      Start start = collector.awaitStart();
      if (clock.getNanos() > start.timeNanos() + options.timing().warmUp().toNanos()) {
        throw new IOException("the measurement began before this worker was ready");
      }
      List<Path> files = runLoad(start, collector.getClockErrorNanos());
      recordClockError(collector.getClockErrorNanos());
      collector.uploadResults(files, summary);
      return Optional.empty();
    }
  }

  private Report runAsCollector(InetSocketAddress address)
      throws IOException, InterruptedException {
    try (Collector collector =
        new Collector(
            address,
            clock,
            assignment.workerCount(),
            summary,
            options.recording().historyDirectory())) {
      preloadShards();
      progress.accept("waiting for " + (assignment.workerCount() - 1) + " workers");
      List<Integer> unready = collector.awaitReady(options.timing().workerTimeout());
      if (!collector.canProceedWithout(unready)) {
        throw new IOException(
            "workers "
                + unready
                + " were not ready within "
                + options.timing().workerTimeout().toSeconds()
                + " s");
      }
      Start start = chooseStart();
      collector.publishStart(start);
      List<Path> files = new ArrayList<>(runLoad(start, 0));
      List<Integer> missing = collector.awaitSummaries(SUMMARY_TIMEOUT);
      if (!missing.isEmpty()) {
        progress.accept("no summary from workers " + missing);
      }
      files.addAll(collector.getHistoryFiles());
      return createReport(start, files, missing.size());
    }
  }

  private void preloadShards() throws IOException, InterruptedException {
    try (ClientLoop loop = new ClientLoop("bench-preload", clock, options.client().credentials())) {
      new Preloader(loop, cluster, new KeySpace(options.workload().keyCount()), progress)
          .preloadShards(assignment.shards());
    }
  }

  private Start chooseStart() {
    return new Start(options.timing().seed(), clock.getNanos() + START_DELAY.toNanos());
  }

  /** Returns the recorded history files. */
  private List<Path> runLoad(Start start, long clockErrorNanos)
      throws IOException, InterruptedException {
    RunPlan plan = createPlan(start);
    int probeCount = options.probing().probeCount();
    List<Interval> intervals = scenario.getProbeIntervals(plan.measured());
    Interval warmUp = new Interval(plan.load().startNanos(), plan.measured().startNanos());
    List<Probe> probes =
        new ArrayList<>(
            Probe.planWarmUpProbes(
                probeCount, intervals, warmUp, cluster.getShardCount(), start.seed()));
    probes.addAll(Probe.planProbes(probeCount, intervals, cluster.getShardCount(), start.seed()));
    try (HistoryDirectory history =
            new HistoryDirectory(
                options.recording().historyDirectory(),
                assignment.workerIndex(),
                getSamplingPeriod(),
                clockErrorNanos);
        LoadRun run = new LoadRun(plan, options.client(), clock, history, progress)) {
      if (assignment.workerIndex() == 0) {
        history.createRecorder().declareCluster(cluster);
      }
      FillLogs fillLogs = new FillLogs(plan.getOrigins());
      progress.accept("warming up for " + options.timing().warmUp().toSeconds() + " s");
      run.execute(
          scenario, new ProbeDriver(plan, probes, options.probing().pollInterval()), summary);
      fillLogs.copyNewFills(history.createRecorder(), cluster.getEdgeRegions().size());
      return history.getFiles();
    }
  }

  private RunPlan createPlan(Start start) {
    long measuredNanos = start.timeNanos() + options.timing().warmUp().toNanos();
    long endNanos = measuredNanos + scenario.getDuration().toNanos();
    List<Edge> edges =
        assignment.edges().stream().map(node -> new Edge(node, new Connectivity())).toList();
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

  private Report createReport(Start start, List<Path> historyFiles, int missingWorkerCount)
      throws IOException {
    progress.accept("checking the history");
    Verdict verdict = Verdict.checkFiles(historyFiles);
    Report.Setup setup =
        new Report.Setup(
            scenario.getName(),
            start.seed(),
            cluster.edges().size(),
            cluster.getShardCount(),
            assignment.workerCount(),
            options.workload(),
            scenario.getDuration().toMillis() / 1e3,
            options.probing().probeCount(),
            getSamplingPeriod());
    return Report.create(setup, summary, verdict, missingWorkerCount);
  }
}
